# AU1: a copy of a live archive was called damaged

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In 7 of 10 copies that `tar --sort=name` made while others committed, `verify` and `restore` exited with 12.
`--until` got past it.

**Cause.** `end` was copied last, so it named commits that the copied files lacked.

**Fix.** The file is now `00000000000000000000.end`, which sorts before the log in any locale, so it is copied first. An
archive that has only `end` reads as before, and its server renames the file. No check of the reader was loosened.

**What failed.** At first the manual said to copy `end` first, which left every plain copy failing. A reader that accepts
a newer `end` was rejected: that copy is, byte for byte, a whole copy whose newest file was cut short (AC4).

**What cannot be had.** For that reason a tool that copies in the folder's own order, as plain `tar` does, can still make a copy
that is refused. So can any, if the server begins a file between its listing and its first read.

**Tests.** `Archive.AU1ACopyInTheOrderOfNames*` fails with the earlier name. `ArchiveFiles.AU1*` reads that name. The first script holds.

**Cost.** A file of the unreleased format 3 has a new name.
