# OC2: an archive that the database had left passed for whole

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a start with a mistyped `--archive`, a restore from the real one exited with 0 without the later commits.

**Cause.** Only the archive that was named was marked.

**Fix.** A start that names another first marks the earlier one as lacking its next commit.

**Test.** `Machine.mistyped_archive.that_the_server_makes` fails without the fix.

**Cost.** The earlier archive gives exit 23 until it gets another commit, even if none was made elsewhere. Waiting for a commit would not do, since the next start no longer knows the path.
