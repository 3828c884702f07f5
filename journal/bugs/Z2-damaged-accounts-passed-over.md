# Z2 and Z3: two ways for a restore to undo a revocation in silence

**Found by** an independent test of the fixes for the log and backups, by a model. Both are gaps in K4's fix.

**Z2.** With the archive's `accounts` file damaged, `restore` failed and advised `--until`. That succeeded with no
warning, and a revoked account was back. The error was swallowed along with damage that lies beyond the commit asked for.
It is now reported either way, and says to remove the file and check the accounts.
`Credentials.Z2DamagedAccountsAreNotPassedOverAtTheLastCommit` fails without the fix. A running server
[mends the file](AF3-damaged-accounts-stayed.md).

A review then found the converse: damage to the log just after the commit asked for made the restore skip a sound
`accounts` file. It now takes it (`Credentials.Z2ARevocationOutlastsDamageAfterTheCommitAskedFor`).

**Z3.** Between the stop of a 0.1 server and the first start of a new one, a command cannot know whether there is an
archive, or where: 0.1 recorded neither. It [now warns](AF8-revocation-during-upgrade.md).

**Cost.** None.
