# VK38: a member that started during `archive set` stopped

**Found by** a model's reading of an earlier fix.

**How it showed.** An emptied archive was begun afresh. A member that started just then exited with 15, saying that its setting named another archive.

**Cause.** The command gives the folder a new identity before it logs that. Running members allowed for this, but one that had never seen the old archive did not.

**Fix.** A folder that has the database's history, while the logged archive is not at its usual path, may be its replacement. The member reports a problem and goes on.

**Test.** `Cluster.archive_begun_afresh.under_a_member_that_is_starting`, which fails on 0.5.0.

**Cost.** None.
