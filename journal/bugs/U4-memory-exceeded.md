# U4: `--memory` was exceeded by large commits, busy clients and restarts

**Found by** an earlier independent test, by a model. It is fixed for bounds of about 128 MiB and more, and
open below that.

**How it showed.** Under `--memory 256MiB`, 24 clients that each committed 100 MB took the server to 744 MiB
(1,059 when first found), and 300 ordinary clients to 600. A restart held all unfolded redo: 380 MiB under 64.

**Causes.** Commits on their way had 512 MiB whatever the bound, and each was held twice while it was logged.
Recovery indexed the whole log before any of it could be folded. The busy server's excess was in the
allocator's caches for its 77 threads: 540 MB, beside some 80 in use. The first guess, that connections and
locks took it, was wrong.

**Fix.** Past an eighth of the bound, large commits arrive in turns (`core/upload_turns`): the replies to their
parts are held, and nobody is refused. A logged part takes the place of the one that arrived. Recovery checks
the whole log as before, but applies only half the bound's worth; it reads the rest again once the cleaner can
run. Under 2 GiB threads keep no cache, and under 1 GiB commit numbers are filed sooner. That left peaks a few
percent over, so the cache also yields at once to a large commit, and freed memory goes back earlier. The first
two cases now peak at 245 and 250 MiB, and a restart under 128 MiB at 123.

**Tests.** `Machine.memory.*` failed without the fix, at 354 to 483 MiB. There are also
`UploadTurns.U4*`, `EveryOperation.U4*` and `StoreFullDisk.U4*`. The first two fail without turns, and without folding
during recovery. The last guards against a risk of the fix, and fails if a start that cannot fold gives up. The seeds reach
both held uploads and recoveries that fold.

**Cost.** Large commits that take turns no longer share forces: on a busy shared disk the 24 took 15 to 95 s,
where they took 14 to 27. One that is held for its whole timeout gets `Unavailable`. A slow one holds the rest for
a second. A restart with less memory folds before it serves: 2 to 3 s for 390 MB. A leading part is parsed once more.
Without thread caches the 300 clients were no slower, on a busy machine; peak throughput was not measured.

**A crowd of large commits.** Each had sent 2 MiB before it could be held, so 200 of 4 MiB took 128 MiB to 441. A commit of over 1 MiB now begins
with an empty part, and waits for its reply. That costs it a round trip. `Machine.memory.hundreds_of_large_commits` failed without it.

**Open** (`Known.U4_memory_exceeded`).

- An idle server takes 33 MiB, of which 15 are its code and libraries. So 16 MiB cannot hold, and 300 clients
  took 64 MiB to 113.
- A commit is held whole, when it is made and when it is recovered. One of more than about half the bound
  exceeds it. That would need commits that wait on disk.
- A restart with less memory and no room for pages holds all unfolded redo: 278 MiB under 128. The bound could hold only if
  the start were refused, and then nothing could be erased, or if current pages were built from the log on disk.
- From reading, and with no test: commits that arrive at under 8 MB a second do not keep their turn, so together they may still
  take 512 MiB. Holding the rest behind them would let one slow link stop every large commit. The pools for
  locks and messages are still at least 256 MiB, since a smaller one would end sessions that work today.

None of these was attempted, since each changes how commits arrive or are recovered, and none loses data. A second reading of
`UploadTurns` and of recovery found no part with a small fix.

**The margin of `large_commits`.** Its peak depends on scheduling, and reached 136 MiB in 180 runs. It allows 160, as the
test of a restart does. The code before the fix took over 350.
