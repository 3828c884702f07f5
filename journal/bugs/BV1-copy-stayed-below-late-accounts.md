# BV1: an older `accounts.json` stayed below accounts that were logged late

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** Accounts changed while the archive was stuck, and then an older copy was put back. After the archive had caught up, an
account was revoked. A restore to the end of the healthy archive had that account, in silence.

**Cause.** The archiver logged the `accounts-until-*` files, but took the highest revision from `accounts.json` alone. So it never raised the
copy, which a restore passes over until then (BQ3), and the revocation used a revision again.

**Fix.** `accounts-newest.json` (AV6) had already ended the first case, but a full disk has no room for that file. The archiver now also raises
the copy past every saved set that it reads. A restore no longer goes by the revision alone (BV2).

**Tests.** `ReusedRevisions.BV1*`. The one without `accounts-newest.json` failed before. The first script holds.

**Cost.** None.
