# What the simulator found

## The problem

The promises fail only in orders of events that real tests seldom meet: a lease that lapses while a
commit is in flight, a power loss two restarts after a kill. So the production code runs under a
seeded simulator, and a checker judges what the clients saw. [Testing](../docs/internals/testing.md) describes
both.

## Choices

**Commit numbers as a proposed order, not a dependency graph.** Searching for a serial order is
hard in general, and a graph needs each object's order of versions anyway. The server already
names an order, so the checker verifies that one against every read and against real time. A wrong
proposal is a breach too, since commit numbers are public. A million two-operation transactions
take about 2 s. Only this design was built.

**Fibers, so that the public library runs too.** Driving the state machines alone would have been
simpler, but four of the seven bugs below lay in the library or the store. Each fiber keeps its own record of
exceptions in flight, because the library waits inside `catch` blocks.

**Switching at every mutex.** Threads at first switched only where they wait. The linker now sends
`pthread_mutex_lock` through the scheduler, which adds no hook to the product. The false "disk is full" below appeared after that change.

**Seeds that leave things out.** With every fault and every small limit equally likely, servers
crashed too often for leases to lapse: 300 seeds read under a broken lock once. Giving 40% of seeds
only client-side faults, and shrinking the retention windows, made that 16.

## Bugs

| Symptom | Cause | Found by |
|---|---|---|
| The database would not open after a power loss | A killed run had grown the page file without forcing it. The next run relied on that size, and the power loss took it back | 3 of the first 2,000 seeds |
| Names vanished | Draining a leaf read keys from a page that had been freed, if the cache had evicted it | 1 seed in 10,000 |
| A claim's holder lost its transaction | Another writer took its X lock, and overruled the holder, before the claim refused it | A script |
| An update with a given id gave up on a healthy server | Any `Unavailable` was taken to mean that the id was dead | 47 of the first 2,000 seeds |
| "The disk is full" on a disk with room | By reading, not by replay: the page file could not grow while another thread shrank it, and that was reported as no room | 1 seed in 10,000 |
| One failed read told a client that data was corrupt | A later change reported every error of a read as `Corrupt`, which is not rerun | 11 of 800 fixed seeds |
| Bytes changed under a view | Reading ahead fetched a page that the view already held, and freed its image | 1 of 800 fixed seeds, and separately in other work |

None was a breach of rules C1-C14.

## A hundred thousand fresh seeds

Seeds 2,000,000 to 2,099,999, shortly before `0ee5ed5`, checked 23.6 million attempts and 5.4
million commits. No history had a breach. One seed failed the test of progress, for the third
reason below.

## Where the tests were wrong

- Removing each rule showed that four scripts passed without theirs (parts of C1, C4 and C12, and
  C7). For instance, the exchange that was meant to renew a lease renews nothing. They were rewritten.
- A refusal by a claim was first recorded at the start of the call. A holder that came back and
  claimed again during the call looked like a lock that had outlived it. The whole call must now lie
  within the silence.
- The store learns that a full disk has room at its next maintenance step, so progress is demanded
  only after that. At first the test waited two rests between steps instead, and one seed in 100,000
  had a single step outlast them. It now waits for the step itself.
- Each restart takes a block of the log. Small segments keep room for only a few restarts on a full
  disk, so a server that refuses to start then is excused, if it starts once there is room.

## A fault of the simulator's own

Seed 6029805 had a sound server stop as if it were on an old disk. The simulator cut epoch ids to 24 bits,
and two of that seed's 138 recoveries drew the same one. A real server draws 64 bits, and now so does
the simulator, from the same throw of the dice.
