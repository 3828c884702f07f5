# KD1: inserts at one end of an index collapsed

**Found by** the benchmark of 0.3.0. **Open in part.**

**How it showed.** `keys` at peak once got 33% done, at three times the usual server CPU. That run did not repeat in six tries at peak and 1.5 times peak, on 5 million objects.
A build in which all inserters wait for a split from 64 KiB on, and not from 1 MiB, collapsed every time. So did the real one with every tenth client 30 ms away.

**Cause.** A split takes several commits, and only the last makes the leaf's page smaller. Each queued afresh for the leaf's turn, behind all who were waiting for that very split.
So the queue kept the leaf large, and the large leaf kept the queue long. That this caused the first run is inferred.

**Fix.** Upkeep keeps the turn until its split is whole.

**Test.** `BusyLeaf.KD1*`. Without the fix the leaf held about 500 KiB on average, and with it about 160.

**Cost.** One more transaction for each split of a busy leaf. `bench/scripts/yardstick --objects 5000000 keys`, with the server on 8 of 32 cores, three runs each:

| % done | Before | After |
|---|---|---|
| All wait from 64 KiB, in two sittings | 19, 20, 18 | 100, 100, 100 |
| `--far-ms 30`, in turns | 45, 45, 43 | 69, 73, 68 |
| On four cores, in turns | 76, 79, 84 | 69, 82, 69 |

The last two rows are of a variant that also aimed each task at the leaf as it then was. That was slower in the first row's case and in the simulator, so it was dropped.
With `--far-ms 30` the fix as kept got 47, 56 and 63, in turns with 49, 48 and 45 for 0.3.0. So the variant may be better there.

**Wrong guess.** Making all inserters wait sooner was meant as the fix.

**Open.** Distant clients still lower what gets done, perhaps by keeping the turn for many round trips. It has no expected failure: with 40 inserters on three cores,
20 more near ones lowered the rate almost as much as 20 distant ones.

**Later.** [Entry 119](../119-begun-work-first.md) ends the collapse in overload and after a pause.
