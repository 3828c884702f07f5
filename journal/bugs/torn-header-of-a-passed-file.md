# `strake verify` reported a gap at a file that never had a commit

**Found by** the simulator: `strake-sim --archive 91046871`.

**How it showed.** The archive's disk failed twice to force a new file's header, so a backup passed that file and began the next. A power cut then tore the header.
From then on, a check of the whole archive said that it lacked commits, or was damaged. Nothing was missing, and a restore passes such a file.

**Cause.** The reader excused a passed file with no header only if it was empty, or had zeros where it ended. A header that was never forced can be left in any state.

**Fix.** It also excuses one if the next header says that `.end` never named the file before it, and begins at the very commit that has been reached. Such a header is after every commit of earlier runs, so nothing can be missing.

**Test.** `ArchiveFailures.APowerCutThatTearsTheHeadersOfPassedFilesIsNoDamage`, with one or two passed files, and with names that are level with the commits or ahead. It fails in both ways without the fix.

**A second case,** found by reading and then shown by `ArchiveFailures.AFileThatIsJustBeginningAfterAPassedOneIsNoGap`. If the power failed while the file after the passed one was being begun, restores
too reported a gap, since only the very next name could be a file with no header yet. Now the newest file may be, if it is later than the one that `.end` names and has at most one block, which holds no commit.
A longer one is still refused until the server has run again: it cannot be told from a damaged file beside an old `.end`.
