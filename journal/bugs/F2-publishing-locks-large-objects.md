# F2: publishing an upload could lock every large object

**Found by** an independent test of the fixes to large objects, by a model.

**How it showed.** An update that had read 9,000 pages and published an upload lost to an edit of any object
over 2 KB.

**Cause.** It reads the upload's record, which lies in the file of all chunks, and escalation widened that
read to the file.

**Fix.** Locks never escalate to that file.

**Test.** `EscalationAtFullSize.F2NeverTakesTheFileOfAllLargeObjects` failed without the fix. The first script
holds.

**Cost.** None.
