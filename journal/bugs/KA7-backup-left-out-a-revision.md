# KA7: a backup left a revision out, and exited with 0

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** Four reads of an old page failed. The backup lacked the whole revision, which the server read half a second later.

**Cause.** The first `Corrupt` was final, and only a warning told of it.

**Fix.** A copy that meets damage is tried four more times over 1.5 s, in the present state too. A backup that lacks a revision exits with 23, and is not reported to the
server, so it clears no problem.

**Test.** `Machine.backup_of_a_bad_revision.*`, which both failed before. `RottedRevision` asserted exit 0, and now asserts 23. A first version of the new test spoiled a
sector that a present page shared.

**Cost.** Each damaged page delays a backup by 1.5 s. While a revision is damaged, no backup clears a problem of the archive.
