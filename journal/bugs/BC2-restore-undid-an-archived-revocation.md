# BC2: a restore undid a revocation that was in its archive, and said nothing

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** An account was revoked after a first restore, and a second restore of the same backup brought it back. So did
`--until` on a copy of a live archive whose `accounts` was older than its log.

**Cause.** To name what it undoes, a restore looked only at `accounts` in its own history's folder.

**Fix.** With `--until` it also reads the last accounts in the log. It then looks at each other history that shares a key or a salt
with the restored accounts, and names the differences if that history has a higher revision or a later change. What it restores is
as before.

**What was rejected.** Telling by `ancestors`: a restore adds verifiers, so the checksums do not lead across it. Naming the
differences from every history: an account added since a restore would seem revoked in the one before.

**Tests.** `Credentials.BC2*`. Two failed before, and the third guards against false alarms.

**Cost.** A restore reads the newest file of each related history, and with `--until` its own: about 256 MiB each at most.
