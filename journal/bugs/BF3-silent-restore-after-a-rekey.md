# BF3: a second restore brings a leaked URL back in silence after a rekey (partly open)

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** A restored database got a new administrator, lost `admin`, and had a `rekey`. A second restore of the same backup,
with the same archive, said nothing, and the revoked URL wrote again.

**Cause.** The fix of [BC2](BC2-restore-undid-an-archived-revocation.md) took a history for another database's unless its newest
credentials shared a key or a salt with the restored ones. Its first logged credentials would show the relation.

**Fix.** A restore also compares the first credentials in that history's log.

**What is open.** If all was replaced before that history first archived, or its earlier files are gone, its log shares no key or salt
with the backup, and the restore is still silent. No fix of that was tried.

**Tests.** `Credentials.BF3*`, which failed before, and the known test `BF3_silent_restore_after_a_rekey`.

**Cost.** A restore reads the start of the oldest file of each history that seems unrelated, and says so if it cannot.
