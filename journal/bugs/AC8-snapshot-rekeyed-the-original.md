# AC8: a snapshot that was rekeyed before it was adopted wrote to the original's archive

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** A restore of the original had the snapshot's key and its account.

**Cause.** A snapshot has the original's fingerprint, and the fix of Z1 acts only in `adopt`.

**Fix.** A command warns and leaves the archive alone if another folder's server is writing it, or if the folder that made
the link is still at its path. A server overrules other accounts that it finds there (AC5), and takes the link away
from commands while it refuses the archive as another copy's.

**What cannot be had.** A snapshot on another machine, with the same archive mounted and the original stopped, cannot be
told from the original (W7). Its change holds until the original next starts.

**Tests.** `Credentials.AC8*` and `OldArchive.RefusesAnOlderCopyThatHasPassedItsEnd`. The first script holds.

**Cost.** None.

**Still open.** The snapshot on another machine: `Known.AC4*`.
