# BF3: a second restore brings a leaked URL back in silence after a rekey (open)

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** A restored database got a new administrator, lost `admin`, and had a `rekey`. A second restore of the same backup,
with the same archive, said nothing, and the revoked URL wrote again.

**Cause.** The fix of [BC2](BC2-restore-undid-an-archived-revocation.md) takes a history for another database's unless its newest
credentials share a key or a salt with the restored ones. Its first logged credentials would show the relation.

**It is open,** and no fix was tried.

**Test.** The known test `BF3_silent_restore_after_a_rekey`.
