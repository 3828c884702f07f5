# D2: after a crash, an older copy written over the folder was served

**Found by** an independent test of W7's fix, by a model.

**How it showed.** The folder was copied while its server was idle. After more commits and a kill, `cp -a` put the
copy back into the same files. It was served unasked.

**Cause.** A mark's count grew only at a start and a clean stop, so a copy from the run that crashed had the same
mark.

**Fix.** The mark of `state` also advances in each second in which the log grew.

**What cannot be noticed.** A copy from the last second before the crash.

**Tests.** `StoreCopy.D2FromTheRunThatCrashedIsNoticedToo` failed before the fix. The script that showed the bug
holds.

**What went wrong.** I had left this out on purpose, thinking that nobody copies a running server's folder.

**Cost.** A rename and a force of a folder each second, while there are commits. It was not timed.
