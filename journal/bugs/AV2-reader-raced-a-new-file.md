# AV2: `verify` and `restore` could miss a file that a server had just begun

**Found by** reading, by a model. It was shown on the reader and the writer in one process, not on the real programs.

**How it showed.** A sound archive was refused with "the archive's newest file is missing".

**Cause.** A reader listed a file that `end` did not name yet, and the server sealed it before it was read. A sealed file
must have a successor, and the reader looked for that in its old listing. Also, it read a new file's header twice, and
reported a gap if the header arrived in between.

**Fix.** It looks at the folder again before it calls a file missing, and judges a header by one reading.

**Test.** `ArchiveFiles.AV2*`, which failed before. The header's race has no test.

**Cost.** None.
