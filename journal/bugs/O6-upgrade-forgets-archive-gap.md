# O6: after the upgrade, a new empty archive cleared the alarm

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The first start found the archive gone, and said so. The second was given an empty folder, and
reported health, though no backup could be carried forward.

**Cause.** An upgraded database learns how far back its archive must reach from the archive's files. With none, it
took the start of its own log.

**Fix.** A database that is known to have had an archive elsewhere needs every commit, until the next backup.

**Test.** `OldArchive.O6IsStillMissedInANewFolder`.

**Cost.** None.
