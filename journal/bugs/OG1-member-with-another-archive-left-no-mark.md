# A member with another archive left no mark in the real one

**Found by** an independent test of the cluster's fixes, by a model.

**How it showed.** A member with a mistyped `--archive` took over. A restore from the real archive lacked its commits, and exited with 0.

**Cause.** The archive that a folder leaves was marked only at its start, and only if it had reached that. The primary's next commit then passed the mark.

**Fix.** Each new primary marks every other archive that [a member has named](OC1-member-without-the-archive-left-no-mark.md).

**Tests.** `Cluster.member_with_another_archive.*`, which fail without the fix.

**Cost.** A takeover waits up to 0.1 s for each such archive that hangs.
One archive that a machine sees through two unrelated mounts is called short until the next commit.
