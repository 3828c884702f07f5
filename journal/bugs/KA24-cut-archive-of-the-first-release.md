# KA24: a cut copy of an archive of 0.1 passed for whole

**Found by** a reading of the manual, by a model.

**How it showed.** A copy was cut between two records, and restored in silence.

**Cause.** Format 1 records no end. The cut copy has exactly the bytes that the whole archive once had, so no reader can tell.

**Fix.** The restore says so, and names the commit to check. Later formats have `.end`, so a copy that is cut or out of order does not verify.

**Test.** `Machine.cut_archive.*` failed as an expected failure.

**Cost.** A whole archive of 0.1 gets the same notice.
