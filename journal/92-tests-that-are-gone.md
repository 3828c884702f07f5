# The tests of 0.2.0 that are gone

A test that is deleted may have been the only guard of a fix. So before the release of 0.3.0, every name of a C++ or Python test
in `e4c39d0` was looked for in the tree. 77 are gone or renamed. The tables give each, with what guards its behaviour now.
A model matched them, from the old tests and the notes of each fix. A script checked that every old name has a row and every new name exists.

One guard had been lost, and is back: a new `strake user` beside a running server of an earlier release had only been checked by hand.
Two outcomes are weaker than they were, by design, and are marked.

## Accounts

Accounts are now [records of the log](30-accounts-in-the-log.md), so there is no `accounts.json` to damage or put back.
[CA5](bugs/CA5-restores.md) says where the right outcome changed.

| Gone | Guarded by | Note |
|---|---|---|
| `W17ARestoreKeepsARevocation` | `RestoredAccounts.AreThoseOfTheCommitWithTheChangesBeforeTheNext` |  |
| `BV2ABackupThatIsAheadOfTheArchiveGetsNoCaution`, `W17TheNewerAccountsWinWhenNoCommitLiesBetween` | `RestoredAccounts.AreTheBackupsIfItIsAheadOfTheArchive` |  |
| `AC4ARestoreToAnEarlierCommitNamesWhatItUndoes`, `K4ARestoreKeepsChangesMadeWhileTheServerWasStopped` | `RestoredAccounts.HaveChangesMadeWhileTheServerWasStopped` | The revocation is now kept, where it was undone |
| `K4ARestoreKeepsKeysThatWereReplaced` | `RestoredAccounts.AcceptNoUrlFromBeforeALaterRekey` |  |
| `K4AChangeThatCannotBeArchivedHoldsAndSaysSo` | `RestoredAccounts.AChangeThatCannotBeArchivedHoldsAndSaysSo` |  |
| `K4DamagedAccountsInTheArchiveAreReported`, `Z2DamagedAccountsAreNotPassedOverAtTheLastCommit` | `DamagedAfterTheCommit.ADamagedRevocationIsNotPassedOver`, `ReleasedAccounts.ThatAreDamagedOrMissingAreReported` |  |
| `Z1ANewHistoryLeavesTheOldOnesArchiveAlone` | `RestoredAccounts.ANewHistoryLeavesTheOldOnesArchiveAlone` |  |
| `BQ5ARestoreThatStopsAtDamageAddsNoLaterAccount`, `Z2ARevocationOutlastsDamageAfterTheCommitAskedFor` | `DamagedAfterTheCommit.ARevocationOutlastsThatAndNoAccountIsAdded` |  |
| `AF3AServerMendsTheAccountsInItsArchiveOrReportsThem` | `DamagedAfterTheCommit.AServerWritesTheRevocationAgain` | **Weaker:** a start mends it, and a running server does not |
| `AG1AChangeSaysSoUntilTheServerHasReachedItsArchive` | `RestoredAccounts.AChangeSaysSoUntilTheServerHasReachedItsArchive` |  |
| `AC4ACopyThatLacksThemDoesNotVerifyAndItsRestoreSaysSo`, `test_copy_of_the_archive_lacks_accounts` | `DamagedAfterTheCommit.ACopyThatLacksOnlyTheRevocationIsNotWhole`, `Machine.restored_accounts.copy_of_the_archive_lacks_a_revocation` |  |
| `AC6ARunWithoutTheArchiveKeepsNoRevocationFromIt` | `RestoredAccounts.ARunWithoutTheArchiveKeepsNoRevocationFromIt` |  |
| `AC8ASnapshotLeavesTheOriginalsArchiveAlone` | `RestoredAccounts.ASnapshotLeavesTheOriginalsArchiveAlone` |  |
| `AC5OfAnOlderFolderAreLeftToItsServer`, `AC8NoNumberOfChangesLetsASnapshotUndoTheOriginals` | `OlderFolder.UndoesNothingByAnyNumberOfChanges`, `Machine.restored_accounts.snapshot_on_another_machine` |  |
| `AC8ARestoreNamesTheChangesThatNoServerHasConfirmed`, `AC8AServerOverridesWhatAnotherCopyHasArchived` | `OlderFolder.IsNotServedThoughItLacksNoCommit` |  |
| `AC5AreRestoredOnceAServerHasUsedThem`, `AC5UndoNoLaterRevocation`, `BQ1AChangeGoesPastABackupThatWasTakenWhileTheArchiveWasStuck`, `BQ1ARevocationInOlderAccountsOutranksTheBackups` | `Accounts.AFileOfThemThatIsPutBackIsAProblemUntilItIsRemoved`, `InheritedAccounts.AreImportedByACommandAndTheirFileNeverCountsAgain` | Each put back an older file, which no longer counts |
| `AV6HoldsAfterARunWithoutTheArchive`, `AV6HoldsForTheCommitsThatFollowedIt`, `AV6HoldsIfTheCopyIsThenChanged`, `BQ3UndoNoRevocationAtAnEarlierCommit`, `BQ3UndoNoneIfTheNewestWereKept`, `BQ3UndoNoneThatIsMadeAgain`, `test_older_accounts_are_changed_after_a_run_without_the_archive`, `test_older_accounts_replace_a_revocation_that_was_made_on_a_full_disk` | `Machine.restored_accounts.name_comes_back_after_a_run_without_the_archive`, `Machine.restored_accounts.name_comes_back_while_the_archive_is_stuck`, `Machine.account_changes.revoking_on_a_full_disk` | These did too |
| `BV1ACopyGoesPastThemWithoutTheNewest`, `BV1ACopyGoesPastThoseThatWereLoggedLate`, `BV2ACopyGoesPastABackupThatNoArchiverSaw`, `BV2ALaterRevocationCountsWithALowerRevision`, `BV2ARestoreNamesOneThatTheClockMakesEarlierToo` | `ReplayOfReleasedAccounts.PassesOverAnOlderFileUntilItsRevisionIsRaised`, `ReplayOfReleasedAccounts.TakesALaterChangeWithALowerRevision`, `ReplayOfReleasedAccounts.PassesOverAnAncestorWhateverTheClock` | These did too, so only an archive of 0.2 can hold such records |
| `AV6VerifyReadsTheCopyOfTheNewestAccounts`, `BQ6VerifyReadsTheAccountsThatAreKeptForAStuckArchive` |  | None is needed: the files are gone |
| `AV6ARestoreSaysThatItMayLackAnAccountThatCameAndWent` | `LateAccounts.KeepTheirPlacesAfterARunWithoutTheArchive` |  |
| `AV6ARestoreNamesChangesThatAStuckArchiveTookEarly`, `AV6ARestoreNamesOnlyTheChangesThatItUndoes`, `AV6EachCommitOfAStuckArchiveKeepsItsAccountsWhateverTheClock` | `LateAccounts.KeepTheirPlacesInAStuckArchiveWhateverTheClock` |  |
| `test_change_after_a_power_cut_while_the_archive_is_stuck` | `Machine.restored_accounts.change_after_a_crash_while_the_archive_is_stuck` |  |
| `BC2ARestoreNamesWhatItUndoesThoughOnlyTheLogHasIt` | `RestoredAccounts.LackANameThatWasRevokedAndAddedAgain`, `ReleasedAccounts.KeepLaterRevocationsAndKeys` |  |
| `BC2ASecondRestoreNamesWhatWasChangedAfterTheFirst` | `RestoredAccounts.KeepWhatWasRevokedAfterAnEarlierRestore` |  |
| `BC2ARestoreSaysNothingOfAnEarlierHistoryOrAnotherDatabase` | `RestoredAccounts.OweNothingToAnEarlierHistoryOrAnotherDatabase` |  |
| `BF3ASecondRestoreKnowsAHistoryThatHasReplacedEverything`, `BF3ASecondRestoreKnowsAHistoryThatNeverArchivedWhatItBeganWith` | `RestoredAccounts.KnowAHistoryThatReplacedEverythingAndHasLostItsFirstFiles`, `RestoredAccounts.KnowWhatAHistoryChangedBeforeItWasFirstServed` |  |
| `AV3ACommandThatIsRepeatedArchivesWhatTheFirstDid` | `RestoredAccounts.ACommandThatIsRepeatedArchivesWhatTheFirstDid` |  |
| `AV3ARestoreSaysThatItLacksTheChangeOfAKilledCommand`, `test_av3_killed_command_that_is_not_repeated` | `Machine.restored_accounts.command_is_killed_at_each_force`, `ReleasedAccounts.ThatAKilledCommandLeftUnfinishedAreReported` | **Weaker:** a restore no longer warns that a killed command may have made a change that it never confirmed |
| `AV4AnAdoptionThatFailsKeepsTheArchive` | `RestoredAccounts.AnAdoptionThatFailsKeepsTheArchive` |  |
| `ADamagedFileIsReportedAndLocksNobodyOutOfARunningServer` | `Accounts.DamagedKeysAreReportedAndLockNobodyOutOfARunningServer`, `Accounts.DamageToThemIsNamedAndStopsAStart` |  |
| `test_accounts_that_are_put_right` | `Machine.health.keys_that_are_put_right` |  |
| `D3AccountsKeepTheirFormatUntilANewServerStarts` | `InheritedAccounts.AreListedWithoutAnUpgrade`, `InheritedAccounts.AreLeftAloneWhileAnEarlierReleaseServesThem` | The second was added by this review |

## Claims

A new claim now [inherits the check](bugs/CA1-wider-claim-ended-the-check.md) of a lost one, where it ended it.

| Gone | Guarded by | Note |
|---|---|---|
| `BF1AClaimLooksForAnInterruptionOnlyOnceItHasWalkedItsObjects`, `BF1TheCheckLastsUntilTheVeryLastStepOfAnotherClaim` | `ClaimAgain.NorDoesOneThatIsInterruptedAtAnyStep` |  |
| `BN1EitherOfTwoAtOnceEndsTheCheck` | `ClaimAgain.EitherOfTwoNewClaimsIsEnough` |  |
| `BN1OneThatIsHandedBackLeavesTheOther` | `ClaimAgain.AClaimThatIsDroppedUnusedEndsNothing`, `ClaimAgain.EitherOfTwoNewClaimsIsEnough` |  |
| `W2EndsWithAReleaseOrAnotherClaim` | `LostClaim.W2EndsWithAReleaseOrWithClaimLostAndAnotherClaim` |  |

## The read path and the server's threads

[The new read path](37-merging-the-read-path.md) changed these rules, and workers replaced the network threads.

| Gone | Guarded by | Note |
|---|---|---|
| `APageIsNotEvictedWhileARequestForItIsOutstanding` | `N8.APageThatIsEvictedWhileItIsAskedForIsNotTrustedAfterwards` |  |
| `EachReadOnAnUnretainedPageNeedsALockThatCoversIt` | `N11.AnUpdateThatReadsAnOutdatedNeighbourSeesOneStateAndFails`, `N11.NorCanItCommitIfItReadsNothingMore`, `N11.OfAFetchedPartItGoesOnReadingOnlyWhatItLocked` |  |
| `ThatSendsFarAheadGetsEveryReplyInOrder` | `BadClient.ThatSendsFarAheadGetsEveryReplyOnce` | Replies may now pass each other |
| `NoJobIsLeftWhileEveryThreadSleeps` | `Turns.NoneIsLeftWhileEveryWorkerSleeps` |  |
| `AThreadThatIsHeldUpLeavesItsJobsToTheOthers` | `Turns.PassToAnotherWorkerWhileOneIsHeldUp` |  |
| `OtherJobsGoBetweenTwoBulkOnes` | `Turns.InFrontGoBeforeThoseBehind`, `Turns.BehindDoNotKeepNewsOut` |  |
| `ASocketThatIsAlwaysReadyDoesNotStopTheJobs` | `Turns.BehindGoOnThoughThereIsAlwaysNews` |  |
| `AreKeptByTheThreads`, `GiveEachCpuToOneKindOfThread` | `Machine.cpu_quota.the_log_has_a_cpu_to_itself` | No other thread is pinned now |
| `LetThreadsShareAFewCpus` | `Machine.cpu_quota.threads`, `Machine.cpu_quota.programs_that_may_not_ask_for_their_cpus` |  |

## Bugs that are now fixed

The first three were expected to fail. The last expected an old disk to be served.

| Gone | Guarded by | Note |
|---|---|---|
| `test_one_large_save` | `Machine.memory.archived_commit` |  |
| `test_bf2_file_that_was_being_begun` | `Machine.unreadable_archive_file.file_that_was_being_begun` |  |
| `test_two_imports` | `KeyConflicts.DoNotComeOfTwoImportsIntoOneLeaf` |  |
| `W15RefusesAnOlderCopyForGood` | `OldDisk.IsRefusedAndTheCurrentOneIsStillServed`, `OldDisk.IsRefusedAfterItHasMadeCommitsOfItsOwn` |  |
