# D6: `strake lost --erase` never won against an editor

**Found by** an independent test of the fix for W5, by a model.

**How it showed.** With one client saving an object on a damaged page, the command got `Conflict` in 20 tries of 20.

**Cause.** It locked every damaged page in one update, and ran that once, so its patience never grew.

**Fix.** It erases 16 pages to a commit, and runs each again after a conflict, keeping its age and its survey.

**Test.** `W5.D6ErasingGetsPastAnEditor`, which fails without the fix. The first script, which failed, now
holds. **Cost.** The erasing is no longer one commit.
