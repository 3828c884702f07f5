# 191. False turns at a hot page

## The problem

`yard` was not carried at three or four times peak, with CPUs idle and edits waiting up to 800 ms for locks. After a failover, a cluster's hot edits queued for seconds. It looked like one queue for the whole page of top assemblies.

The hottest object takes nearly a quarter of the hot writes. Each writer must read the last one's committed version, so the limit is one write for each group of the log.
`HotPage` in `tests/rules` has that traffic in the simulator: here 1,000 clients and 3,600 edits a second on 40 objects, of which a ninth write. That is 100 writes a second of the hottest, as in `yard` at four times peak.
A group is one force there. With forces of 10 ms, that object took **58** writes a second.

## Wrong guesses

| Guess | Result |
|---|---|
| Relays make readers wait for five commits, so begin one only when readers have proved slow ([patch](191-relays-on-demand.patch)) | Worse. With 200 clients and forces of 5 ms, readers' p99 went from 763 ms to 1,568. Near its capacity, what the writers lose matters more |
| The log waits for only one queue's next writer, and often not the hottest's ([patch](191-many-handovers.patch)) | 58 a second either way. After the cure, readers' p99 was 55 ms against about 59, so it was left out |
| Certifiers wait for readers | Hardly any waited over 4 ms |

## The cause

The gaps between the object's commits were 10.4 ms, but for one in four or five, of 20 to 80. Those turns went to updates that did not write it.
A client that wrote a contested object last time gets its write lock with its next read. Here that guess is wrong eight times in nine. The reader then stood in the writers' queue, and kept its unused lock until its own commit was durable.

A wrong guess did count against the contest, by two. But the rerun that had made that client a writer had counted two for it, as a loss and as a write. So the evidence never fell.

## The cure

The guess now has its own score, which reruns do not touch. Where it is often wrong, only reruns take turns. And a commit gives up a turn's lock if it has not written the object.

| Readers' p99, ms; the hottest's writes a second | Forces of 3 ms | 5 | 7 | 10 |
|---|---|---|---|---|
| Before | 22; 101 | 210; 95 | 1,969; 77 | 4,301; 58 |
| After | 12; 99 | 27; 100 | 46; 100 | 265; 90 |

| Each by itself, in longer runs: readers' p99 | Forces of 5 ms | 8 |
|---|---|---|
| Both | 26 | 55 |
| Only the score | 24 | 57 |
| Only giving up the lock | 35 | 806 |
| Both, and the log waits for no writer | 182 | 4,948 |

Giving up the lock adds nothing here. It stays for objects where the guess is right often enough to be used. These simulated runs had the second patch applied.

With real processes, one pair of `hot one-object`, `all-near`, `turns-near` and `roll-up` reran the same shares before and after. The later build did about a tenth fewer writes in the last two, on a very busy machine. Two more pairs of `turns-near` gave 392 and 393 a second before, and 400 and 396 after. `roll-up` was not run again.
The next lock holder's reply now also goes before its group's acknowledgements. That was not timed by itself.

## What stands in the way

One write of an object for each group and round trip is the floor. Freeing locks before the force would lift it, but the next writer's program would then read a version that a crash can undo, and every read must return a committed one.
So `yard` at four times peak needs a group and a round trip to take well under 10 ms. Programs that only count can use `add`.
