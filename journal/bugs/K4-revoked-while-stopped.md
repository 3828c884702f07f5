# K4: a restore undid a revocation that was made while the server was stopped

**Found by** a model, by reading the fix of W17.

**How it showed.** The server was stopped, an account was revoked, and the disk was lost. A restore to the archive's
end brought the account back. So it did the keys that `strake rekey` had replaced, which always runs with the server stopped.

**Cause.** Only a running server wrote to the archive, and no command knew where that was.

**Fix.** The server notes its archive's folder in `archive-link`. `user add`, `user revoke` and `rekey` write the accounts
there themselves, to a file of their own, whether or not a server is running. A restore that reaches the archive's end takes
them if their revision is newer. The link names the database's folder too, so a copy cannot write to the original's archive.

**Tests.** `Credentials.K4*`, which failed with the earlier program.

**Cost.** Those commands wait for two forces of the archive's disk. There are two more files.

**Limit.** If the archive cannot be written, the change is made all the same, and the command says that a restore would undo it.
Refusing would keep a leaked account alive. A database has no link until a server of this release has archived it.
