# O5: an archive file that was cut under a busy server got a hole, with health ok

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An earlier copy of the archive was put back with `cp -a`. None of 259 commits could be restored.

**Cause.** The server checks the file's size after each write, but a write at the old offset had restored that size.

**Fix.** The file is opened with `O_APPEND`, so the size shows a cut whenever it comes. A check before the write would
have left a window.

**Test.** `ArchiveFiles.O5OneThatIsCutBetweenTwoWritesIsNoticed` fails without the fix.

**Cost.** None.
