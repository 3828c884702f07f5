# BF4: a read error that has passed keeps health bad for 100 times its length (open)

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** One read of an archive's file took 2 s to fail, and then the error passed. `verify` said ok at once, and health said
"may have a gap" for 200 s. No data is at risk.

**Cause.** Since the fix of [BC1](BC1-bad-sector-starved-the-archive.md), `ArchiveSurvey::read_sparingly` repeats the error
with no cap on the time, and does not notice a file that was replaced.

**It is open,** and no fix was tried. A cap alone would let a sector that takes minutes to fail starve the archive again.

**Test.** The known test `BF4_read_error_outlasts_itself`.
