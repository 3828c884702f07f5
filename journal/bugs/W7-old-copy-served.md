# W7: an older copy of the folder was served as current

**Found by** an earlier independent test, by a model.

**How it showed.** A fresh client of an older `cp -a` read old data, heard "aborted" for a committed id, and
committed.

**Cause.** A copy has the same bytes as the folder once had, and nothing else was looked at.

**Fix.** Each part holds an empty file whose name has a hash of its own inode number and time of birth, which no copy
keeps. The name also has the log's end, which keeps growing, since `cp -a old/. db` writes into the same inodes. A copy exits
with 22 until `strake adopt` says what it is.

**What cannot be noticed.** A disk that is rolled back beneath the file system is, to its last bit, a state in which
the server could have lost power. One server has nothing else to consult, so only a client's witness shows it.
On a file system that renumbers its files and has no times of birth, such as most that use FUSE, a separate copy is
not noticed either. A server can read only a file's bytes, name, attributes and identity. `cp -a` keeps the first
three, and there the last changes at a remount just as it does for a copy. So does the time of the last change of
attributes, at a `chmod`, and the path, at a rename. Any test that refused the copy would refuse one of those, which
must need no operator. A record outside the folder cannot help: the two folders differ in nothing that it could name.
A lack of times of birth alone does no harm, since the inode's number and generation are used then.

**Tests.** `StoreCopy.W7*` and `Folders.W7AnOlderCopyIsNotServedHoweverItIsPutBack`, which takes the first case's
steps on the real programs, failed without the check. `Folders.W7RenamesAndNewPermissionsNeedNoAdoption` and
`Migration/EachStep` show what needs no operator. Remounts of ext3, ext4 and XFS were tried by hand, and no reboot
was.

**Why the simulator missed it.** Its old disks always met a client that knew better.

**What went wrong.** The first version renamed a mark whose last rename a killed start had left unforced. A power cut
then kept both names, and the original passed for a copy. The simulator found that, and
`StoreCopy.W7TheOriginalIsNoCopyAfterKilledStartsAndAPowerCut` failed before its fix. An independent test found two more holes:
D1 and D2.

**Cost.** File format 3. Moving a folder or a part to another disk needs `adopt --current`. A start and a stop each
force the three folders twice more.
