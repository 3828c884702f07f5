# E18: root's revocation had no effect

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Root revoked an account in a folder that it owned and a service user served. The account still
committed, and the next start failed.

**Cause.** The new file went to the folder's owner, and an unreadable file was only logged.

**Fix.** A replacement takes the owner, group and mode of the file that it replaces, or fails. Unreadable accounts
are a reported problem.

**Tests.** `CredentialFiles.E18KeepTheirOwnerAndModeWhenChanged` failed with the earlier program. The first case was
rerun and passes.

**Cost.** None.
