# E57: skipped grants, and a file cut for a passing error

**Found by** a model's test of what earlier tests had only suspected.

**How it showed.** The archive skipped log that held only grants of ids; health was ok, and the restore failed. One
`ENOENT` at a start cut a 50 MB file to 44 bytes.

**Cause.** Gaps were judged by commit numbers. Any `Corrupt` cut the file, and a missing file was `Corrupt`.

**Fix.** The archive writes all extents at each start, in each file and after any skip, so skipped grants lose
nothing and need no alarm. Only bytes that were read and are wrong (`Damage`) cut a file.

**Tests.** `StuckArchive.E57LosesNoGrantWithTheLogThatItSkips` and `FaultyArchive.E57APassingErrorCutsNothing`
failed with the earlier program. Both first cases were rerun and pass.

**Cost.** 12 bytes for each extent in each file: by arithmetic, 3.6 MB in 256 MiB for a database of 600 GB.
