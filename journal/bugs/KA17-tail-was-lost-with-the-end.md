# An archive's tail counted for nothing once its end was removed

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** The `strake` of 0.2 advises removing a newer `.end`. After a power cut and that advice, a restore lacked up to 48 of 300 confirmed commits, which the tail still had.

**Cause.** Only `.end` said where in the ring to begin.

**Fix.** With no end, a reader begins where the newest file's sound frames stop, and follows the chain of checksums. A restore still needs `--until`, and names the commits that may never have been confirmed.

**Test.** `ArchiveWithATail.GivesItsCommitsWithoutTheEndAndNamesThemAsUnsure` fails at 34b6c220.

**Cost.** In that case the newest file is read once more.
