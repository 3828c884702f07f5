# No backup got the archive past a file that could not be written

**Found by** a model's reading of [an earlier fix](backup-passed-an-unforced-file.md), whose cost it was.

**How it showed.** The archive stayed stuck, though the manual says that a backup ends that.

**Cause.** The file could be neither mended from the tail nor passed without losing commits.

**Fix.** For a backup, the writer puts a copy in the file's place and mends that.

**Test.** `ArchiveFailures.ABackupGetsPastAFileThatCanNeverBeWrittenAndLosesNoneOfIt` fails at 34b6c220.

**Cost.** A copy of one file, in that case only.
