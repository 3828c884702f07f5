# CA2: an old disk was served though its archive proved it old

**Found by** an independent test of the release, by a model.

**How it showed.** A volume was rolled back to a snapshot. The server reported "is the database on an old disk?", and yet gave stale reads,
called a confirmed commit aborted, and took new commits.

**Cause.** The archiver took the proof for one more failure of the archive, and none of those stops the server.

**Fix.** The proof halts the server, as a client's does: exit 19, and the folder is marked, so a start without `--archive` is refused too.
A start already waited up to 3 s for the archive, and now looks at the alarm before it serves anyone. An archive that cannot be read by then
is tried each second, and halts the server whenever it gives the proof.

The first check only reads, and comes before any write to the archive. So it works on an archive that is read-only or that the original's
server has locked, and the refusal leaves the archive's bytes as they were. It reads the `.end` file, which is forced before a commit that waited
for the archive is confirmed. Only if there is none does it read the newest file.

**Which commits count.** The writer also judges by commits past the `.end` file. Today the archive is given only what the log has forced, so
a true disk has all of them, and they were confirmed if the archive was behind. A design that lets the archive run ahead of the log must change
that check (`ArchiveWriter::resume`), and the reading of files where there is no `.end`.

**What was rejected.** Waiting for the archive before serving: a hung archive would stop a sound database. Checking on the main thread,
which a hung read would hold for ever.

**What remains.** Until an unreadable archive answers, or on a first start without `--archive`, the old disk is served.

**Tests.** `OldDisk.*` in `archive_old_disk_test.cpp`, and `OldArchive.Refuses*`, which failed before. They take each way out that the message names.
They replace `Archive.W15RefusesAnOlderCopyForGood`, which expected the copy to be served.
