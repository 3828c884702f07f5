# A deposed primary's late write let a power cut tear an archived commit

**Found by** the simulator: `strake-sim --cluster --archive 91067158`, at 69f236e7.

**How it showed.** A primary froze with a commit in the archive's tail and not yet in the file. Its successor mended the file from the tail, and began a new one. The first woke and
appended, and the power failed before that write was forced. The block that held the mended commit was torn, so no earlier backup could be carried past it. The database itself lost nothing.

**Cause.** Mending stops at the last group that has a commit, before the padding. So the file ended within a block, and the late append went into that block.

**Fix.** A successor that leaves the file open extends it to a whole block before it forces it. Its header still says how much counts. The simulated folder now takes an append to land at the
file's end, as on Linux, and not at the offset that was given.

**Test.** `ArchiveReigns.APowerCutDuringALateWriteTearsNothingThatTheSuccessorTookFromTheTail`. With the corrected folder and without the fix, 3 of its 60 power cuts leave damage.
