# CA5, the archive's half: a restore could have the wrong accounts

**Found by** reading and by independent tests, by models. It was the open bug AV6, and the 26th of its family.

**How it showed.** `--until` gave the accounts of a later commit, or one that had been revoked. A restore to an earlier commit, or a
second restore, brought revoked accounts and leaked URLs back, and only named them.

**Cause.** Accounts were a file beside the log. The archive noticed changes by polling, commands wrote a second copy to it, and
notes, revisions, ancestors and clocks tried to rebuild an order that nothing had recorded.

**Fix.** Each change is a record of the log, and the archive copies it in its place (type 8, in files of version 4). Each file begins with
the whole set. A command waits for the archive as a commit does, and with the server stopped it runs the same archiver itself.

- A record is known by its revision and its time. The archive refuses a database that lacks its last one, or has another
  in its place, as it does for commits. The `.end` file has that mark too, so a copy that lacks only a revocation does not verify.
- No salt or key ever comes back. So an account that the restored state has, and the history's newest set lacks, was revoked later. Only
  the newest file need be read, whatever gaps lie between. Damage in it is skipped where the frame's length is sound.
- That does not hold across histories: a first restore may have undone the account's addition. So the accounts list digests of all
  salts and keys that were ended, and the commits that they were restored from. For a history of 0.2, its first and last sets tell instead.

**What was rejected.**
- Keeping the revocations of every related history. An operator who had undone a mistaken revocation, by a restore with no archive, would
  lose the account again at each later restore.
- Taking an account that a later history lacks as revoked. A second restore, to a later `--until`, would lose accounts that nobody revoked.
- Keeping the notices. A command that is killed has confirmed nothing, and its change is like a commit that the log has and the archive has yet
  to get: the next start or command archives it.

**What changed for the worse.** `--until` no longer undoes a mistaken revocation: add the account again, or restore with no archive. A server that runs
without its archive cannot archive a change, so the command warns. A restore no longer says that a killed command may have made a change.

**Found later,** by an independent test, by a model. Each has a test that failed before.
- A later history of 0.2 whose first files were gone hid its revocations. A restore now names the accounts that such a history lacks.
- A change to a restored or newly adopted folder, before its first start, reached no archive and gave no warning. It now warns.
- `--until TIME` had an account that was added after that time, before the next commit. `adopt --new-history` did not say that it may undo revocations.
- Left as it is: a URL that a first restore printed does not work after a second. Taking a later history's hashes would let a trial copy's URLs in.

**What is left of the old design.** `AccountReplay` reads what 0.2 wrote: its logged credentials, its file `accounts` and its notices. Additions that 0.2
had not archived at the upgrade count from the upgrade's commit.

**Cost.** An offline command reads the archive's newest file, up to 256 MiB, and copies any log that the archive lacks. A restore reads the newest file of each history of the database.

## The tests that were removed

`R` is `RestoredAccounts`, `D` `DamagedAfterTheCommit`, `L` `LateAccounts` and `O` `OlderFolder`, all in `tests/operations/restored_accounts_test.cpp`.
`Rel` is `ReleasedAccounts`, on the fixture of 0.2, and `M` is `Machine.restored_accounts`. With no suite, a removed test was of `Credentials`.

| Removed | What guards its scenario |
|---|---|
| `W17ARestoreKeepsARevocation` | `R.AreThoseOfTheCommitWithTheChangesBeforeTheNext` |
| `W17TheNewerAccountsWin...`, `BV2ABackupThatIsAhead...` | `R.AreTheBackupsIfItIsAheadOfTheArchive` |
| `K4ARestoreKeepsChangesMade...`, `K4ARestoreKeepsKeys...`, `AC4ARestoreToAnEarlierCommit...` | `R.HaveChangesMadeWhileTheServerWasStopped`, `R.AcceptNoUrlFromBeforeALaterRekey`. The revocation is now kept, where it was undone |
| `K4AChangeThatCannotBeArchived...` | `R.AChangeThatCannotBeArchivedHoldsAndSaysSo`. The copy is adopted first, since a command opens its log |
| `K4DamagedAccounts...`, `Z2DamagedAccounts...` | `D.ADamagedRevocationIsNotPassedOver`, `Rel.ThatAreDamagedOrMissingAreReported`. With `--until`, damage after the last commit is a warning, since there is no file to remove |
| `Z1ANewHistory...` | `R.ANewHistoryLeavesTheOldOnesArchiveAlone` |
| `Z2ARevocationOutlastsDamage...`, `BQ5ARestoreThatStopsAtDamage...` | `D.ARevocationOutlastsThatAndNoAccountIsAdded`, `R.KeepARevocationThatOnlyALaterFileTellsOf` |
| `AF3AServerMends...` | `D.AServerWritesTheRevocationAgain`. As for commits, a start mends it, and a running server does not read it |
| `AG1AChangeSaysSo...` | `R.AChangeSaysSoUntilTheServerHasReachedItsArchive` |
| `AC4ACopyThatLacksThem...`, `M.copy_of_the_archive_lacks_accounts` | `D.ACopyThatLacksOnlyTheRevocationIsNotWhole`, `M.copy_of_the_archive_lacks_a_revocation`, `Rel.ThatAreDamagedOrMissingAreReported` |
| `AC6ARunWithoutTheArchive...` | `R.ARunWithoutTheArchiveKeepsNoRevocationFromIt` |
| `AC8ASnapshotLeaves...` | `R.ASnapshotLeavesTheOriginalsArchiveAlone` |
| `AC8NoNumberOfChanges...`, `OlderAccounts.AC5OfAnOlderFolder...` | `O.UndoesNothingByAnyNumberOfChanges`, `M.snapshot_on_another_machine` |
| `AC8AServerOverrides...`, `AC8ARestoreNamesTheChangesThatNoServer...` | `O.IsNotServedThoughItLacksNoCommit`. A change that a command archived is confirmed, so the folder that lacks it is the old one |
| The other `OlderAccounts.AC5*`, both `BQ1*`, `BackdatedAccounts.BQ3*`, `OverwrittenRevocation.AV6*`, `ReusedRevisions.BV1*` and `BV2*` | Each put back an older `accounts.json`, which no longer exists. Accounts go back only with the whole folder: `O.*`. A name that comes back after unarchived commits: `M.name_comes_back_*`. Such files in an archive of 0.2: `ReplayOfReleasedAccounts.*` |
| `AV6VerifyReadsTheCopy...`, `BQ6VerifyReads...` | Those files no longer exist |
| `AV6ARestoreSaysThatItMayLack...` | `L.KeepTheirPlacesAfterARunWithoutTheArchive` |
| `FaultyArchive.AV6EachCommit...`, `LateCredentials.AV6*` | `L.KeepTheirPlacesInAStuckArchiveWhateverTheClock` |
| `BC2ARestoreNamesWhatItUndoes...` | Only the log has changes now: `R.LackANameThatWasRevokedAndAddedAgain`, `Rel.KeepLaterRevocationsAndKeys` |
| `BC2ASecondRestore...` | `R.KeepWhatWasRevokedAfterAnEarlierRestore`, `Rel.KeepARevocationOfALaterHistory` |
| `BC2ARestoreSaysNothing...` | `R.OweNothingToAnEarlierHistoryOrAnotherDatabase`, `R.HaveAnAccountThatAnEarlierRestoreUndid` |
| Both `BF3*` | `R.KnowAHistoryThatReplacedEverythingAndHasLostItsFirstFiles`, `R.KnowWhatAHistoryChangedBeforeItWasFirstServed` |
| `AV3ACommandThatIsRepeated...` | `R.ACommandThatIsRepeatedArchivesWhatTheFirstDid` |
| `AV3ARestoreSaysThatItLacks...`, `Known.AV6*.av3_killed_command_that_is_not_repeated` | `M.command_is_killed_at_each_force`, `Rel.ThatAKilledCommandLeftUnfinishedAreReported`. **Weaker:** two disks cannot be written at once, so until the next start or command the restore may have the accounts from before the killed one |
| `AV4AnAdoptionThatFails...` | `R.AnAdoptionThatFailsKeepsTheArchive` |
| The other five of `Known.AV6_restore_has_other_accounts` | `M.change_after_a_crash*`, `M.change_during_a_run*`, `M.adoption_while*`, and `M.name_comes_back_*` for the two that put back a file |

`FaultyArchive.BC1ASlowBadSector...` counted surveys by the file `accounts`, and now does so by the `.end` file. `Archive.AU1ACopy...` no longer waits for that file.
In `OldArchive.RefusesAnOlderCopyThatHasPassedItsEnd` the command now refuses the old disk, where it made its change and warned.
`E15*` and `E18*` now cover only `keys.json`, and `OldArchive.D3*` is gone, since there is no `accounts.json`.

## A list that forgot

The list of ended salts first kept only the last 4,096. An independent test, by a model, revoked 4,100 more accounts in a later history and removed its
first files, and a restore then had the first one again, in silence. The list now keeps all, at 8 bytes for each revocation.
`Revocations.AreRememberedHoweverManyFollow` fails with the limit.
