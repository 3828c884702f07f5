# A damaged page that only a revision still had barred every grant

**Found by** an independent test by a model, of the fix of [VD1](VD1-survey-of-a-damaged-page.md). No release had it.

**How it showed.** On a database from 0.4.0, `grant` exited with 12 even after `lost --erase`, until each revision that had the page was dropped.

**Cause.** The survey failed for damage in any state, and `lost --erase` mends only the present.

**Fix.** It fails only for damage that the present has. For a revision's it goes on and says so, and `strake ls --survey` finds the rest if the page reads again.

**Test.** `LostOwners.DamageThatOnlyARevisionStillHasBarsNoGrant` fails without the fix.

**Cost.** None.
