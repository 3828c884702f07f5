# NH5: a paused primary kept a short archive from being marked

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** A primary was paused, and its successor had no archive or no room there. A restore exited with 0 without confirmed commits.

**Cause.** That the archive was behind was a flag in `.end`, set at four places that each foresaw one failure, and cleared at a fifth. The paused primary held that file's lock.
NH6, NH7, NH8 and LA10's false exit had the same root: the flag followed failures, and not commits.

**Fix.** The flag is gone. The gate, which every commit passes, has `.ahead` record the last commit that went through without the archive. That needs no lock and is never cleared.
A restore is short if it ends before that commit.

**Test.** `Cluster.paused_archiver.*` failed as an expected failure. `FaultyArchive.C1*` loses a confirmed commit on purpose, and now expects exit 23 for it, not 0.

**Cost.** A thread. While the archive is behind or left out, up to ten small forces a second there. After a failure, commits wait for one until the mark is past all that the archive may have, within their usual 0.8 s.

**A wrong guess.** At first only the first commit after a failure waited. But the tail may have that one, though its write failed.

**Rejected.** The number in a file's name, which fails in a read-only folder.
