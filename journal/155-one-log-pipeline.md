# One log pipeline, and forcing during a mark

A single server forced and indexed in `Store::State`, and a cluster's member in `ReplicatedLog`. Each had its own queue of
groups, its own marking and its own place to wait for the archive. Every gain would have been made twice.

## The merge

`ReplicatedLog` became `LogPipeline`, and a single server is one that leads, has no standbys and marks every force. Three
differences remain, each for a reason:

| A single server | Why |
|---|---|
| Tells the archive of a group once it is forced, not once it is marked | Nobody can cut its log, and the archive's end can then be forced beside the mark |
| Falls back on the root if the mark has no room | The root may record only log that will never be cut |
| Caps its log with an empty group | Past a member's last group, nothing proves anything |

Both now wait for the archive before indexing. A member used to index first, so `outcome` could know of a commit that the archive lacked.

The merge showed two things that the twins had hidden. `Holds::log_bytes()` was nonsense on a single server, where nobody had
called it, and made a full disk say "later" for ever. And a member timed its marks and forces with one clock, which was right only while they took turns.

## Which threads

| Design | Outcome |
|---|---|
| One thread forces, and another marks and indexes | Rejected on paper. It adds a wake-up to every commit's path, and indexing delays the next mark |
| Three threads | Two wake-ups |
| Two equal threads, each taking the last stage that has work | Built. One thread carries a group from its seal to its acknowledgements. An append wakes nobody while a force is in flight |

## What overlapping can gain

Let a force take F and a mark M. In turn, a commit waits 1.5 (F + M) on average. Two stages that run freely give
1.5 F + 1.5 M, which is the same. Only stages in step do better: one group ahead, and its force timed to end with the mark. That
gives max(F, M) / 2 + F + M, so the gain is half of the shorter stage. The price is up to twice the groups.

With an archive it loses. The archive needs two rounds for a group and takes only groups that are forced, so the wait
would rise from 3 rounds to 4. There the next force waits for the archive, as before.

`yard` at a quarter of full size, with forces mocked at 0.35 ms. One run each, on a busy machine, so CPU is good to about 8%:

| | Edit p50, ms | Edit p99 | Server CPU, µs |
|---|---|---|---|
| Before | 1.77 | 3.15 | 80.5 |
| Merged, in turn, both threads on the CPU that is set aside | 1.93 | 4.06 | 87.8 |
| Overlapping, both on that CPU | 1.80 | 4.59 | 92.4 |
| Overlapping, one on that CPU | 1.61 | 3.15 | 87.7 |

Putting both on the idle CPU looked free, and was wrong: one thread's wake-up queues behind the other's indexing.
So about half of the forces now run on a shared CPU, where all used to have their own. That was not measured with every CPU busy.
The last row is the 0.17 ms that the sum predicts, and it landed as "Move every log through one pipeline, and force during a mark".

At full size on a real disk it did not hold (one pair of runs, 0.4.0 against that day's main, so other changes are mixed in):

| | Edit p50, ms | Edit p99 | The log's threads, CPUs | Disk, MB/s |
|---|---|---|---|---|
| In turn | 2.03 | 4.46 | 0.55 | About 200 |
| Overlapping | 2.03 | 4.46 | 0.69 | 267 |

A mock disk has no queue, and a real one has: both stages end in a flush of the same device. That is a guess, and was not traced.
So the overlap now runs only where both stages usually take 1 ms or more. There it should save 0.5 ms or more, at no more than 1,000
groups a second.

## Power cuts

`LogDriver.NoPowerCutLosesOrHidesTheLossOfWhatWasPublished` cuts the power at each disk operation of four overlapping groups, with 30 seeds.
Every published commit survives. If its group is then zeroed, the start is refused.

## What was left alone

| Idea | Why not |
|---|---|
| A forced block as the mark, with an unforced rename | It saves one or two disk requests a group. But after a power cut, a copy from the last seconds that is written over the folder would go unnoticed |
| Spacing forces by 1.5 ms | By the sum above it saves about 3 µs a transaction, and adds 0.4 ms to each edit |
| Formatting the mark's name once, and dropping the `statx` | Together 4% of the log thread's samples, or 0.7% of the server's |

Of the log thread's samples at the start, the mark took 26%, sealing 17% (most of it parity, now added by vectors), the write 16%,
and indexing and publishing 21%.
