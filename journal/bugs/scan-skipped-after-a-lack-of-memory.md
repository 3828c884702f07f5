# A scan that was stepped again after `bad_alloc` skipped objects

**Found by** reading, by a model. The release has it too.

**How it showed.** An allocation failed within a step of a file's scan. The program went on, and the scan ended with objects missing and no error.

**Cause.** A step moves several cursors (the stream's, the page's and the chunks'), and can fail between any two.

**Fix.** A scan that has thrown `bad_alloc` throws `Misuse` from then on. Its transaction can begin another.

**Test.** `ShortOfMemory.AScanThatFailsSkipsNothing`, which failed without the fix.

**Cost.** None.
