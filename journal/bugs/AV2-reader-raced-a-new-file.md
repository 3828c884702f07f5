# AV2: `verify` and `restore` could miss a file that a server had just begun

**Found by** reading, by a model. An independent test of the operator's tools, by a model, showed it on the real programs
(AU2): in 3 of 183 restores, with a file begun ten times a second.

**How it showed.** A sound archive was refused with "the archive's newest file is missing".

**Cause.** A reader listed a file that `end` did not name yet, and the server sealed it before it was read. A sealed file
must have a successor, and the reader looked for that in its old listing. Also, it read a new file's header twice, and
reported a gap if the header arrived in between.

**Fix.** It looks at the folder again before it calls a file missing, and judges a header by one reading.

**Test.** `ArchiveFiles.AV2*`, which failed before. The header's race has no test.

**Cost.** None.
