# A rerun wins

**Problem.** A rerun locked only the one object that it had lost, and then lost the next. From its third loss on it fetched each object by itself.
In `tangle` at half of peak, on six cores, the 11% of edits that were rerun took 2.5 reruns each, and commits waited 1,504 s in all for locks, against 209 s for the log.

**Method, for entries 45 to 49.** Every figure is a single short run, on a machine that was busy with other work, so only large differences count.
`tangle` had 5 million objects and 1,000 clients. A change "by itself" was switched off in a build that had all the others.

## Reservations

At its first read, a rerun locks all that its last attempt read, for writing where it wrote, and has it refreshed in the same exchange.
The locks ride on `Begin`, and the client relies only on the fetch that follows them. So a wrong reservation can cost time, but never an answer.

| Choice | Why |
|---|---|
| In the order that the program wrote, not by page | First attempts take their turns in the program's order. A rerun that queued for the root first would meet each of them head on. Reasoned, not measured |
| Only after an attempt that worked for under 30 ms | An update of 2 s that writes a busy object at its end now wins by locking it late. With a reservation it would be overruled in every run |
| No branches or headers of trees | Splits would wait for them |
| Its write locks bar no reader | Mere readers must not queue. So a newcomer that reads and then writes a reserved object still loses once |

Different programs' orders do deadlock. But a request that is still waiting has told its client nothing, so it gives its locks up and begins again, with no message.
It does the same for a commit that it is in the way of. **Eight restarts were too few:** 24 simulated updates of 12 objects, each in another order, took 90 runs.
The one that would otherwise lose now restarts up to 256 times, and they take at most two runs each on average.

| By itself | Without | With |
|---|---|---|
| `hot roll-up` after 10 s, runs an edit | 1.06 | 1.00 |
| `tangle` overloaded on four cores: deadlocks | 1,104 | 560 |
| The same: reruns an edit | 0.037 | 0.036 |

**A wrong guess.** This was expected to be the cure for `tangle`. [Entry 48](48-overload-is-a-plateau.md) was.

The queue for each neighbourhood stays, for updates that write other objects in each run.

## Time in queues

In a roll-up, the holder of an assembly queues for the block, the zone and the root. Its 30 ms ran out there, and the next in line overruled it, only to stand in the same queues.
A waiter that queues for its own turn now allows for the holder's queuing and travel since it took that lock, within the 0.9 s. A commit allows nothing more than before.

| Runs an edit, with forces of 2 ms | Without | With |
|---|---|---|
| `roll-up` after 10 s | 1.38 | 1.00 |
| `roll-up-in-turn` | 1.43 | 1.00 |

With plain reads the server must first learn who writes each of 57 objects, from losses. With the usual warm-up of 1 s, `roll-up` takes 1.27 runs over the next 10 s.
