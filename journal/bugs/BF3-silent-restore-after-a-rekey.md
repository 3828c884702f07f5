# BF3: a second restore brings a leaked URL back in silence after a rekey

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** A restored database got a new administrator, lost `admin`, and had a `rekey`. A second restore of the same backup,
with the same archive, said nothing, and the revoked URL wrote again.

**Cause.** The fix of [BC2](BC2-restore-undid-an-archived-revocation.md) took a history for another database's unless its newest
credentials shared a key or a salt with the restored ones. Its first logged credentials would show the relation.

**First attempt.** A restore also compares the first credentials in that history's log. That missed a history which replaced all before
it first archived, or whose earlier files are gone.

**Fix.** The first change to the accounts notes the server's public key as their `origin`, and restores and rekeys keep it. Histories with
one origin are related. The other comparisons remain for accounts that were changed without that note.

**What was rejected.** Naming every history that cannot be shown to be unrelated. With no origin none can, so databases that share an
archive would get a false alarm at each restore.

**Tests.** `Credentials.BF3*`, which failed before.

**Cost.** One more field in `accounts.json`. A restore reads the start of the oldest file of each history that seems unrelated, and says so
if it cannot.
