# A member that never had the archive left no mark in it

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `archive` was left out of one joiner's settings. After it had served, `restore --archive` lacked its commits and exited with 0.

**Cause.** A primary found the archive to mark only through its own settings or folder.

**Fix.** Members tell each other their archive's path, and a primary with none marks that. It is kept only in memory, so a restart of all still ends archiving.

**Test.** `Cluster.member_without_the_archive.*`, which was an expected failure.

**Cost.** Four small messages a second.

**Left.** A member that cannot reach that path marks nothing. The status has a problem either way.
