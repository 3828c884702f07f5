# A scan moved on when its step failed

**Found by** two independent tests by a model, as VC11, VG8 and VG3. It is in 0.5.0.

**How it showed.** A program stepped a file's scan again after `Unavailable`, Ctrl-C or `Corrupt`. The scan left out a large object each time, and ended as if whole.
After `Denied`, every later large object came with the bytes of another (VG3).

**Cause.** The cursor passed an object before it had read its chunks. The stream of chunks was given up only after `Corrupt`, so any other error left it out of step with its list of objects.
No step looked at whether the transaction had failed.

**Fix.** One rule: a step that throws has not moved. `FileCursor`, `PageScan` and `PageStream` advance only on success, as the cursors of keys and of differences did already.
The stream of chunks is given up after any exception, and asserts that each page is the one that the stub lists. Every scan repeats a failure that its transaction has thrown.

**Tests.** `ReadingOn.AScanOfAFailedViewNeverEnds`, `ReadingOn.AScanStaysAtADamagedObjectUntilThatCanBeRead`, `ReadingOn.SoDoesTheLossOfAResult` and
`Scanning.OneThatIsDeniedAnObjectsChunksStaysAtThatObject`. Each failed without the fix. So do 69 of the first 100 seeds that have a surveyor, such as 2014.

**Cost.** A scan no longer steps past a damaged large object. It never did past a damaged page.
