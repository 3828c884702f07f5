# NH7: an idle run without the archive made a restore exit with 23

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** A server started without its archive and saved nothing. A whole restore then exited with 23.

**Cause.** The flag was set at the start.

**Fix.** [The mark](NH5-the-end-could-not-be-marked.md) follows commits.

**Test.** `Machine.idle_without_the_archive.*` and, for one failed flush, `Machine.failed_archive_flush.*`. Both failed as expected failures.

**Cost.** None.
