# BE1: a release that comes before a commit's check ends that check

**Found by** an independent test of [BB3](BB3-release-overtakes-a-save-with-an-upload.md)'s fix, by a model.

**How it showed.** In C++, one thread released a lost claim 10 ms after another had begun to commit 40 MB. The commit was still
encoding its redo, so it made no check, and overwrote another's change: 8 times of 8. Python did not show it in 24 tries.

**Judgement.** The code is unchanged. The guide says that releasing a claim ends its check, and a release that races a commit on
another thread can always come first. Nor does a rerun check a claim that has been released. The changelog had said more than that, and now
says what holds: a release does not undo a check that has begun, and the check begins before the commit waits for anything.

**Cost.** None.
