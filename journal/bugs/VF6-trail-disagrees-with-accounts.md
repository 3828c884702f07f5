# The trail disagreed with the accounts

**Found by** independent tests by a model (VF6 and VF9). VK13 was known.

| | How it showed | Cause | Fix |
|---|---|---|---|
| VF6 | The first change to a database's accounts was never listed | Revision 1 was taken for the initial accounts. Those have revision 0, and are not in the log | The exception is deleted |
| VF9 | A restored trail said that a right was taken away, while the right was back | A backup copies the trail up to its commit, and so with changes that came after it had read the accounts | A restore leaves out what is past the accounts' revision. That mends existing backups too |
| VK13 | A restored trail lacked the revocations and `ungrant`s that the restore kept | They were only part of the one record with which the new history begins | Each follows that record in the new log, where it changes nothing, and so gets an entry |
| VK13 | Changes that the archive had skipped were listed as a renewal of all accounts | Each file of an archive begins with all the accounts | Such a set leaves a gap, unless it has new keys |

**Tests.** `GrantCommands.TheTrailHasEvenTheFirstChangeToTheAccounts`, `LastingRights.ABackupsTrailEndsWithItsOwnAccounts`, `LastingRights.TheRestoredTrailListsWhatTheRestoreKeepsAway` and
`RestoredAccounts.LeaveAGapInTheTrailWhereTheArchiveSkippedTheirChanges`. Each fails with the program of 0.5.0.

**Cost.** None. The entry that 0.5.0 left out does not come back, unless it is still in the log.
