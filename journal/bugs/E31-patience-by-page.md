# E31: patience ran from the first lock on the page

**Found by** an independent test of the core, by a model.

**How it showed.** An update that had held another object of the page for a second was overruled as it was
granted a busy one, in all 30 runs.

**Cause.** A page's lock had one date.

**Fix.** It keeps the date of each grant, to a millisecond, for as long as patience can last. A holder is
judged by the contested object that it has held the longest.

**Test.** `Patience.E31RunsFromTheLockOnThatObject` failed without the fix. The first script commits in one
run.

**Cost.** An allocation for each page that an update locks in more than one message.
