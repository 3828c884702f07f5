# Q3: a backup failed if pages changed faster than it copied them

**Found by** reading, by a model.

**How it showed.** A backup ended at any reconnect, and when its snapshot expired. At 630 GB it takes an hour, and
4,000 edits a second can make 64 GiB of old versions in minutes.

**Cause.** A backup was a view like any other, so it expired at 64 GiB of old versions, or when their index took a
third of the server's memory, however much disk was free. Each old version took a few hundred bytes of memory.

**First fix, which was not enough.** A backup that loses its view takes another, carries on, and copies again what has
changed. That converges only if pages change more slowly than they are copied.

**Fix.** A backup's snapshot expires only when the disk runs short. It keeps at most one image of each page, whatever the
rate of edits. The cleaner stores the backup's version of a page before folding past it, and the index moves that to a
shelf, where it takes 16 bytes (`store/pages/shelves`). The other views keep their limits, and no backup counts against them.

The test then still ran out of time on a busy machine. A scan halves its requests whenever a reply is 10 ms late, to spare its
connection's other messages, so a backup of a busy server asked for a page at a time. It has no other messages, and now allows 0.5 s.

**Tests.** `Machine.backup_outrun` never ended without the fix. It now also restores the backup, and checks that it is one state.
`StoreSnapshots.Q3*` and the store's random walks cover the shelves. `InterruptedBackup.*` covers the first fix. So did a script,
which ended snapshots, reset connections and killed the server under backups, while clients wrote, erased and dropped files.
Each backup restored to the same dump as an earlier backup and the archive did at that commit.

**Cost.** While a backup runs: disk for one more image of each page that changes, at worst the live pages again; up to
16 bytes of memory for each page; and a second write of the pages that had unfolded redo when it began. On a
disk that is nearly full it [gives way to commits](AF5-backup-got-writers-refused.md).

**What cannot be had.** Let edits replace data with new random bytes faster than the link carries them, and let no writer wait.
The state that a backup ends with is then overwritten before it has been sent, whichever state it picks, so the
server must keep the difference somewhere. Shipping the log does not help: that log is also faster than the link. So with too
little spare disk no method finishes. The backup then gives up after five laps, leaves nothing, and says what to change.

**Not done.** The room that it needs is not the least possible. The server also keeps old versions of pages that the backup
has already copied, since other views may share its snapshot. With edits spread evenly, dropping those would take half
to a quarter of the disk. And a log that is slower than the link could be shipped in place of keeping anything.
