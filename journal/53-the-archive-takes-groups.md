# The archive takes the log's groups

**Problem.** The archiver decoded each group, put commits together and encoded them again. A large commit so reached the archive only when it was whole. It took
a second copy in memory (AS5), and was too large for the ring, so it waited for three rounds. And a cluster's archive needs addresses and chain values ([entry 34](34-the-cluster-meets-one-servers-rules.md)).

**Choice.** A record is now a group's own header and records. Only readers put commits together, with the `Reassembler` that recovery uses. They give the
same records as for formats 1 and 3, so all that judges gaps, old disks and damage is unchanged, and so are its tests. The archiver gets the records without their redo, to follow commits, grants and accounts.

The hard part is that a file must stand alone, while a transaction's parts span groups.

| Option | Verdict |
|---|---|
| Keep unfinished parts in memory, for the next file | Keeps AS5 for an archive that trails |
| Copy them from the file before | That may be the unreadable one which a backup is passing |
| Begin files only where nothing is unfinished | A backup could wait for ever |
| Carry on at the file's last address | A copy that differs only in its epochs has other groups at those addresses, and commits would be skipped |
| **Read them from the log again, when a file first needs them** | Chosen. The log keeps them anyway. A full file waits until the repeat is an eighth of its excess |

**Not built: verdicts in backups, and a restore that lays groups into segments.** A restore begins a new history, and a question about an earlier one gets `HistoryDiscarded`,
as the promises say and tests assert. A standby gets a copy of the store, and not a backup. So nothing would read the verdicts. The groups do have the transactions' ids, should that change.
Recovering from archived groups in place would need the old salt, addresses and commit numbers, and released archives would still need the present path, through `LogDriver`. That is two restores for one.

## Under the simulator

The archive uses descriptors, locks, inodes and appends, which `Disk` lacks. To widen `Disk` would have rewritten the code whose bugs are best known. Instead the linker
sends `pwrite`, `fsync` and `fdatasync` to `FrailFolder`, which keeps what is durable and rewrites real files at a power cut. The archiver lost its thread, and the gate takes a clock.

Seeds without `--archive` run as before. Of the first 1,800 with it, 5 failed, all in the check itself: it read a file without its tail, and so took a hole for the end.
The seeds do not fail reads, lose a new folder, change accounts, or force the file on a second thread. They replay onto pages in memory, and not through `strake restore`.

| Taken out, to test the seeds | Of 100, these failed |
|---|---|
| Repeating unfinished parts | 1 |
| The force of `.end` | 11 |
| The force of the ring | 39 |
| Waiting for the log before `.end` | None at first, since both disks stalled together. 30, once the log could stall alone |
