# BF4: a read error that has passed keeps health bad for 100 times its length

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** One read of an archive's file took 2 s to fail, and then the error passed. `verify` said ok at once, and health said
"may have a gap" for 200 s. No data is at risk.

**Cause.** Since the fix of [BC1](BC1-bad-sector-starved-the-archive.md), `ArchiveSurvey::read_sparingly` repeated the error
for that long, because a retry ran on the thread that commits wait for.

**Fix.** Retries run on another thread, after a rest of 5 times the failed read. Only a read can show that an error has passed, so health
follows by that rest.

**What was rejected.** A cap on the rest: a sector that takes minutes to fail would keep its disk busy nearly all the time.

**Test.** `FaultyArchive.BF4*`, which failed before.

**Cost.** Until a backup has finished, a bad sector is being read for a sixth of the time, and a stop waits for a retry under way.
