# AA1: an edit of 300 KB still waited for the whole of another's large save

**Found by** an independent test of storage, by a model. Y2's fix was incomplete.

**How it showed.** With `--memory 256MiB`, edits of 300 KB took as long as another client's save of 90 MiB, about 5 s.
Those of 200 KB took 0.14 s at most.

**Cause.** Y2's fix changed only the turns to arrive. The queues for the log, the refusal under load, the room for
waiting redo and the store's throttle still called any commit of two parts large.

**Fix.** They all ask `Store::is_large`: a commit is small if its leading parts take up to 1 MiB, or a 128th of the
memory. Small commits count against the backlog from their admission. Only a large commit's progress in the log lets
small ones go on passing another that waits.

**Tests.** `TwoSaves.AA1*` and `Uploads.AA1*` fail without the fix. In the first script the slowest edit now takes
0.06 s, and one of 900 KB among four savers under 1 s.

**What failed.** The rule about a large commit's progress comes from reading. No test with busy editors could be made
to starve a large commit without it.

**Cost.** A large commit shares its flushes with more edits. The room for waiting redo may be passed by a 32nd for
small commits of several parts.
