# CA5, the server's half: accounts had no order against commits

**Found by** reading and by independent tests, by models, as the cause of AV6 and of 25 earlier bugs. [The archive's half](CA5-restores.md) has how it showed in restores.

**How it showed on a server.** `strake user revoke` returned before the server had looked at the file, so the account's open sessions could commit
after it. A backup had the accounts of the moment that it asked, not of its snapshot. An older `accounts.json` or `keys.json` that was put back revived revoked URLs.

**Cause.** Commands edited a file, and the server polled it.

**Fix.** Each change is a record of the log, which begins format 4. The [design](../30-accounts-in-the-log.md) has the options.

**Tests.** `StoredAccounts.*` cut the power at every operation of the simulated disk, and `Migration/EachStep.*` at each of the upgrades from formats 1 and 3.
`Revocation.*` check the order against commits. `Accounts.*`, `InheritedAccounts.*` and `Machine.account_changes.*` use the real programs; the last kills `rekey` and
the upgrade before each force, and cuts the power of an ext4 disk.

Most cannot be built against the old code. So these were taken out together, and tests of each failed: the wait for a commit that is partly logged, ending the sessions first,
the checkpoint's records, a snapshot's own accounts, the use of `keys.json.new`, the turn between commands and a server, and giving root's files to the server's user.

**Tests that were changed.**

| Test | What guards it now |
|---|---|
| `Accounts.ADamagedFileIsReportedAndLocksNobodyOut...` | `Accounts.DamagedKeysAreReported...` for the file that remains, `Accounts.DamageToThemIsNamedAndStopsAStart`, and `InheritedAccounts.ThatAreDamagedOrMissing...` |
| `Accounts.AddingARevokedNameAgain...` | The same, without freezing the server, since a change now waits for it: `Accounts.AFrozenServerHoldsChangesUpButNotReaders` |
| `Machine.health.accounts_that_are_put_right` | `Machine.health.keys_that_are_put_right` |
| `Folders.E49VerifyNamesMissingKeysOrAccounts`, `Init.MakesItsFolderAndKeepsEverythingPrivate` | The same, with the journal in place of `accounts.json` |
| `Folders.W7RenamesAndNewPermissions...` | The same, with one file fewer to move |
| `FileSystem.C5AnAccountIsRevokedThoughTheDiskIsFull` | The same, through the store. Also `StoredAccounts.AreAllRevokedOnAFullDiskAcrossRestarts` and `Machine.account_changes.revoking_on_a_full_disk` |
| `CredentialFiles.E15EveryFlippedBitIsNoticed`, for `accounts.json` | `InheritedAccounts.ShowEveryFlippedBit` |
| `CredentialFiles.E18KeepTheirOwnerAndMode...`, for `accounts.json` | `Machine.account_changes.root_leaves_no_file_of_its_own_in_mount_points` |
| `OldArchive.D3AccountsKeepTheirFormat...` | A command no longer writes what an older server reads. It refuses beside one, which was checked by hand with 0.2.0, and upgrades a stopped database: `InheritedAccounts.AreImportedByACommand...` |

**What is left.** An upgraded database whose log has no room for its accounts cannot revoke one until it has. A command must be able to reach the server's port.
