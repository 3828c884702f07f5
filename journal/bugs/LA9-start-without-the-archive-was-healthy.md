# LA9: a start without the archive was healthy

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A database that had an archive was started without `--archive`. Health was good, and a later restore exited with 0 without that
run's commits. A cluster did the same if all its members lost the setting.

**Cause.** Every problem of the archive came from the archiver, which such a start does not make.

**Fix.** Whoever serves without an archive reports a problem while `archive-link` is there, and looks again five times a second. Members now write
that link too. A database that was restored with an archive has one, so a rehearsal reports it as well: nothing tells that from a real restore
on a machine whose configuration was forgotten.

**Tests.** `Archive.LA9*` and the cluster's `members_that_all_lack_their_archive_are_reported`.
