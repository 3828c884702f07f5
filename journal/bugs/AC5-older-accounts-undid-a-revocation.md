# AC5: after an older `accounts.json` was put back, a restore undid a revocation

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** An account that was revoked 20 commits before the restored state could write.

**Cause.** A restore orders accounts by their revision, which the older copy set back.

**Fix.** `archive-state` keeps the highest revision, and a change goes past it. A server whose accounts have gone back, or
differ from later ones in its archive, raises their revision and archives them. A command that finds later accounts in
the archive, as after a volume was rolled back, warns and leaves that to the server.

**What was rejected.** The time of day as a revision: it would let any old copy of the folder overrule the archive.

**What failed.** At first the server looked only once a second, and a commit could be confirmed before it had.

**Tests.** `OlderAccounts.AC5*`. The first script holds.

**Cost.** A server may rewrite `accounts.json`, changing only the revision.
