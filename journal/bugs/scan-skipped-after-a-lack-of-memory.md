# A scan that was stepped again after `bad_alloc` skipped objects

**Found by** reading the read path as it was merged, by a model.

**How it showed.** An allocation failed within a step of a file's scan. The program went on, and the scan ended with 20 of 24 objects and no error.

**Cause.** A step moves several cursors (the stream's, the page's and the chunks'), and can fail between any two.

**Fix.** A scan that has thrown `bad_alloc` throws `Misuse` from then on. Its transaction can begin another.

**Test.** `ShortOfMemory.AScanThatFailsSkipsNothing`, which failed without the fix.

**Cost.** None.
