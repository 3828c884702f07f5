# Z1: an adopted clone wrote its keys and accounts into the original's archive

**Found by** an independent test of the fixes for the log and backups, by a model. K4's fix caused it.

**How it showed.** A snapshot of the volume was adopted as a new history, and given keys and users before its first
start. A later restore of the original had those keys, and let the clone's user in.

**Cause.** The link from a folder to its archive is tied to the folder's fingerprint, which such a snapshot shares, and
`adopt` left it in place.

**Fix.** `adopt --new-history` removes it. Until it is adopted, a snapshot cannot be told from the original (W7).

**Test.** `Credentials.Z1ANewHistoryLeavesTheOldOnesArchiveAlone` fails without the fix. The first script holds.

**Cost.** None.
