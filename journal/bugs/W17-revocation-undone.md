# W17: a restore brought a revoked account back

**Found by** an earlier independent test, by a model.

**How it showed.** An account was revoked, an earlier backup was restored to the archive's end, and the account
worked.

**Cause.** Accounts are not in the log, so the archive never saw them.

**Fix.** The archiver writes the accounts whenever they change, ahead of the commits that follow. They carry a
revision, which decides between a backup's and the archive's when no commit lies between.

**Tests.** `Credentials.W17ARestoreKeepsARevocation` follows the first steps. It and
`W17TheNewerAccountsWinWhenNoCommitLiesBetween` failed with the earlier program.

**Cost.** An archive now holds the server's private key and hashes of the secrets.

**Limit.** The command does not wait for the archive. A change reaches it before the next commit and within 0.1 s,
or at the next start if the server is stopped.
