# NH4: a hung archive hung `verify` of a database

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** The command never ended.

**Cause.** It had begun to ask the archive whether the folder was replaced.

**Fix.** It asks on another thread, and after 10 s treats the archive as unreadable. A server still waits for it.

**Test.** `Machine.verify_beside_a_hung_archive.*` failed as an expected failure.

**Cost.** None.
