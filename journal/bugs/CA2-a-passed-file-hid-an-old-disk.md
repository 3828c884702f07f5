# CA2, again: a file that a backup had passed hid an old disk

**Found by** an independent test of the fixes of CA2 and BC3, by a model.

**How it showed.** An old disk started while the archive's files could not be read, and a backup was taken. The read errors passed. The old
disk was served with good health for good, and a restore of the earlier backup exited 0 at commit 1, though the archive had commit 4.

**Cause.** The fix of [BC3](BC3-bad-sectors-that-no-backup-got-past.md) assumed that a passed file has no commit beyond those that the server
recovered, which is false of an old disk. The next file's header then said where the passed one ends, and readers took its word.
It is the third bug, after [BQ8](BQ8-restore-without-a-renamed-file.md) and [BQ2](BQ2-sound-files-renamed.md), from a writer that decides about a file
which it has not read.

**Fix: only a file says what it holds.** The headers already record which files were passed unread, so nothing new is stored (`archive_passed.hpp`).

- A server reads those files at each start and after it passes one, on a thread of its own, and again until the disk has given all of them. It rests
  50 times as long as a reading took. A commit or a change to the accounts that the database lacks halts it, as in [CA2](CA2-old-disk-served-despite-its-archive.md).
- A restore reads them too, and goes through one that has commits beyond both the backup and the next file's start. It compares the epoch of every commit
  that two files share, and not only the last, so it fails if the old disk made commits of its own under those numbers. `--until` then gets the earlier file's.

**What was rejected.** Not passing the file: a sector that stays bad would keep the archive stuck. A first fix, df5df38, looked only at the file before the newest.
But each later backup begins another, and a restart then forgot the passed one.

**What remains.** While the file cannot be read, nothing shows the disk to be old, and a backup of the very commit at which the next file begins is
restored without it. A backup that the old disk took after commits of its own restores that disk's state. Each restore reads every file's header.

**Tests.** `OldDiskWithAnUnreadFile.*`, `OldDisk.StopsOnceAFileThatABackupPassedCanBeRead`, `IsRefusedByAFileThatAnEarlierRunPassed` and `HidesNoPassedCommitBehindItsOwn`, which failed before.
