# Two passing read errors made a backup spoil the archive

**Found by** the simulator, once its seeds failed reads of the archive: `strake-sim --archive 274001287`.

**How it showed.** After a power cut, only the archive's tail had the newest commits. A backup began while the server was opening the archive, and two reads failed. From then on, restores of earlier backups met damage or a gap.

**Cause.** For a backup, the writer gives up an `.end` or a newest file that it cannot read. One failed read of `.end` was enough, and so were two of the tail. The next file then overwrote the tail.

**Fix.** It reads each of the two three times before it gives it up.

**Test.** `ArchiveFailures.NoTwoFailedReadsMakeABackupGiveUpWhatOnlyTheTailHas`, which fails without the fix.

**Cost.** None on a sound disk. Three errors in a row still count as a bad sector. The backup that was being taken is whole either way.
