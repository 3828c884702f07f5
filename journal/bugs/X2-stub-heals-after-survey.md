# X2: `strake lost --erase` left an unnamed hole in an object whose own page healed

**Found by** an independent test of the fixes for damage, by a model.

**How it showed.** A chunk had rotted, and its stub's page gave errors only during the survey. The chunk was cleared.
The object was `Corrupt` for good, and nothing named it.

**Cause.** The survey could not see the stub, and chunks were cleared before the pages that hold stubs.

**Fix.** Chunks are cleared last. If any is damaged, and a page has healed or failed since the survey read it, the
survey is taken again, up to five times. An open upload's claim therefore no longer holds up the erasing of users' pages.

**Test.** `W5Large.X2SoIsOneWhoseOwnPageHealsAfterTheSurvey`. The first script failed before the fix, and holds.

**Cost.** On a disk whose errors come and go, the command may read the database several times.
