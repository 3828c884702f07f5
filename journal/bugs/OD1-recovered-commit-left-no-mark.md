# OD1: a commit that the next run confirmed left no mark

**Found by** an independent test of [NH5's fix](NH5-the-end-could-not-be-marked.md), by a model.

**How it showed.** A server was killed between the log and the archive, and started without that. It confirmed the commit, and a restore exited with 0 without it.

**Cause.** That fix marked only new commits, for fear of a needless exit 23.

**Fix.** A start also marks what it recovered, unless the archive is known to have it.

**Test.** `Machine.recovered_without_the_archive.*` failed as an expected failure.

**Cost.** A start without the archive waits up to 0.8 s for the mark.
