# D2: after a crash, an older copy written over the folder was served

**Found by** an independent test of W7's fix, by a model.

**How it showed.** The folder was copied while its server was idle. After more commits and a kill, `cp -a` put the
copy back into the same files. It was served unasked.

**Cause.** A mark's count grew only at a start and a clean stop, so a copy from the run that crashed had the same
mark.

**Fix.** The mark of `state` is renamed after each group, before its commits are acknowledged (W11). So a copy that
lacks a commit brings a mark of another name.

**What cannot be noticed.** A copy since which the disk has been too full for any rename. It restores every byte and
name, so the folder is as it once was. Only refusing erases on such a disk would avoid that, and then it would stay
full for good (E22).

**Tests.** `StoreCopy.D2FromTheRunThatCrashedIsNoticedToo` failed before the first fix, and
`Machine.last_commit.copy_written_over_the_folder` before the second.

**What went wrong.** I had left this out on purpose, thinking that nobody copies a running server's folder. The
first fix then advanced the mark once a second, and missed a copy from the last second before the crash.

**Cost.** That of W11.
