# AC8: a snapshot that was rekeyed before it was adopted wrote to the original's archive

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** A restore of the original had the snapshot's key and its account.

**Cause.** A snapshot has the original's fingerprint, and the fix of Z1 acts only in `adopt`.

**Fix.** A command warns and leaves the archive alone if another folder's server is writing it, or if the folder that made
the link is still at its path. A server overrules other accounts that it finds there (AC5), and takes the link away
from commands while it refuses the archive as another copy's.

**What cannot be had.** A snapshot on another machine, with the same archive mounted and the original stopped, cannot be
told from the original (W7): the command reads the same bytes at the same paths in both cases, so whatever stopped it would stop
the original too. Its change holds until the original next starts. A restore therefore names every change that no server
has confirmed (AC4).

**Tests.** `Credentials.AC8*` and `OldArchive.RefusesAnOlderCopyThatHasPassedItsEnd`. The first script holds.

**A second hole.** A command refused only a revision as high as its own, so a snapshot's second change overwrote the original's
revocation. Accounts now list their ancestors, and a command replaces only one of those, or what its folder's server has seen.
`Credentials.AC8NoNumber*`, `AC8ARestoreNames*` and `Machine.restored_accounts.snapshot*` failed before.

**Cost.** Up to 1 KB in `accounts.json`. After over 32 changes in a row that missed the archive, commands may warn until a server has run.
