# CA8: a release just after a commit had begun skipped its check

**Found by** an independent test of the release, by a model. [BE1](BE1-release-before-the-check.md) had judged it to be the program's own race.

**How it showed.** In C++, one thread began a commit of 40 MB under a lost claim, and another released the claim 5 ms later. The commit overwrote
another's edit, 8 times of 8. An `update` that lost its connection during the commit, and was rerun after the release, did the same.

**Cause.** The check was made after the redo had been built, from the claims as they stood then. [AM1](AM1-release-overtakes-the-check.md),
[AW1](AW1-release-causes-a-false-claim-lost.md) and [BB3](BB3-release-overtakes-a-save-with-an-upload.md) had each closed one other gap.

**Fix.** What a program does with its claims is numbered. A commit's first step pins the present number, and nothing that stood then is forgotten until
the commit and its reruns have ended. The check can then come at any later point. That replaces AW1's counts of checks and BB3's deferred writes, so a commit
with an upload no longer builds its redo twice.

**Tests.** `OvertakenCommit.*` releases the claim as the redo is allocated, and `ClaimAgain.ARerunIsChecked*` before a rerun. Both failed before. The program above,
on a real server, now gets `ClaimLost` 8 times of 8.

**Not taken.** Listing the entries to check at the start. That walks the write set under the mutex, and a rerun may write other objects.

**Cost.** Each commit takes the client's mutex once more, and twice if the connection has claims. Each claimed object takes about 30 bytes more.
