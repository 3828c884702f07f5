# Q7: stalls that were never explained, and lost sessions

**Found by** a review of the journal, by a model, as suspicions. Another model tried each on the real programs.

**Method.** `1af5ea3` and `6ced341` ran in turn on an otherwise idle 32-core virtual machine, with the server on 8 cores. The load is `yard` at peak on
20 million objects, once each, unless it says otherwise. Each second's waits were kept, with the server's metrics and the time that another program took to
force the same disk. No answer was wrong. Waits are in ms, and are an edit's p99 and longest.

| Suspicion | Tried | `1af5ea3` | `6ced341` | Verdict |
|---|---|---|---|---|
| A backup at peak (journal 9) | A backup of 24 s, straight after the load | 7.2, 70 | 7.7, 77 | Not shown |
| A slow spell in `stall` (15), or a purge of the heap (21) | `stall` for 90 s in 4 GiB. Memory reached the bound, and fell by over 50 MB two or three times | 6.4, 80 | 10.2, 91 | Not shown. The first case took 20 minutes |
| Just after a start (26) | 30 s with no warm-up, on a server just started | 6.3, 68 | 9.4, 68 | Not shown at peak |
| | The same at 4.5 times peak, for 15 s | 11,000, 16,000 | 12,000, 17,000 | Overload: they carried 3.5 and 3.3 times peak. It is among the README's limits |
| Spikes after a restart | `SIGKILL` under load, a start at once, and 15 s more. The system's cache was not dropped | Ready in 1.7 s; 5 s with p99 over 100 | Ready in 1.4 s; 3 such seconds | Not shown: those seconds began with the kill, and none followed |
| Sessions under a flood | 8,000 clients at 6 times peak, without checks. Sessions were counted from 1 to 26 s | None lost | None lost | Not shown. Both fell far behind, at 14,000 edits a second |

Nothing failed in the runs at peak.

## Sessions lost by a crowd: shown in `1af5ea3`, and ended by E28

8,000 clients each took two locks, for 30 s, on a machine at a load of 50 to 90. In three alternate runs `1af5ea3` lost 5,252, 0 and 13,561 sessions, and a
bystander lost its claim each time. `6ced341` lost neither in three, nor did `40e2654` in one. That crowd is still slow there: it made 50 to 1,424 saves, with up to 8 errors.
[E28](E28-core-stalls.md) has the cause and the tests.

## A stall with an archive: shown, while the disk deletes

One run of `ba2ce5b` with `--archive` had an edit p99 of 1,376, just after 10 GB had been deleted on its disk. So we deleted 10 GB during a run, on 5 million objects.
The first run of each row is `6ced341`; the later deletions are `40e2654`.

| | `1af5ea3` | Later |
|---|---|---|
| No deletion, twice | 6.0, 72; 5.8, 71 | 17, 71; 17, 83 |
| With it, three times | 86, 552; 143, 757; 109, 571 | 705, 1,107; 805, 1,306; 671, 971 |

The deletion took a second, and each stall came with it and was over in two. The other program's forces went from under 3 ms to 26-45, and the server's to 32-68 at their worst half second.
So the disk is the cause, probably by discarding. A commit now waits for four forces instead of one, and so suffers more. Each time the server reported that the archive was behind, as
[E51](E51-archive-trails.md) has it do, and nothing failed. We count this as that fix's cost.

The first run was slow for longer than these, with a median of 38, so this is its likely cause and not a proven one. One run here also had two seconds with a p99 of up to 210 before the deletion, which we cannot explain.

## The page file: level, but just over its figure

Eight clients patched random objects among 1.14 GB, with `--memory 256MiB`, on a busy machine. The cleaner's lag stayed over 90% of its limit, and it wrote 30-45 GB in each run.
In two alternate runs of 4 minutes, the file was level at 1.460 times its live bytes in `1af5ea3`, and at **1.508** in `40e2654`. Runs of 6 minutes, with `6ced341`, were level too.

So it does not grow, but it passes the documented 1.5 by 9 MB at this size. That is less than the 24 MiB now [kept for a full disk](../../docs/internals/storage.md#what-is-kept-for-a-full-disk).
The rest of the 52 MiB between the versions was not traced, and no other size was run.
