# Testing rights, the trail and standbys

Rights, the trail, reads from a standby, expiring revisions, `strake ls` and compression had been tried only by their own tests. So they were tried afresh on the real
programs, from the manual, through the command line and the Python package. No byte leaked, no commit was lost or repeated, and no view was wrong. The finds are smaller.

## What was tried

| Subject | How | Outcome |
|---|---|---|
| A limited account | 719 calls that it must not make, on the primary and on a standby. They were repeated after `ungrant`, removal from a group, a failover, reuse of its name, a restart and a restore. Also 21 commands | All got `Denied`, but for one read of its own old copy, and one commit whose session had been ended. Its everyday edit worked throughout |
| Rights through a restore | Nine later changes, a revocation and a reused name, restored to before and after them | As the manual says |
| A changed client | 9,500 random commits of stubs, lists, owners, publishings and spoilt nodes. Twelve forgeries by hand, seven of them in the tree of uploads | No read or write of another file, and no crash. An index could be made impossible to drop |
| Exporters, in three runs | Three that use `commits` and two that watch, one of each limited, killed 312 times. Members were killed, paused, emptied and switched 57 times | All five listed exactly the 33,162 acknowledged commits and their objects, in one order. Every member's trail and 50 objects' histories agreed. The check saw an entry that was removed on purpose |
| The trail through partitions | A cluster that began with a restore, with 27 faults and grants all the while, once past `trail-limit` | Exact for 6,234 commits, on every member |
| Backups from a standby | 37, taken under those loads and restored. Also the archive, to its end, to a commit and to a time | Each had the matching trail, but for the gap below. The 28 that were checked for it had whole transactions, and all that was acknowledged before they began |
| Damage to the trail | Bytes changed; volumes cut, emptied, swapped and removed, also under a running server; a full disk, with a kill | Each loss was a `TrailGap`, and commits went on |
| Its limits | 16 MiB, and 10 days on a shifted clock | Whole volumes went, oldest first |
| Views on a standby | 40,200 reads through 17 partitions, and more through the faults above | None was behind an acknowledged commit, or ahead of the primary |
| A paused or cut-off standby | 20 revocations, ungrants, drops and saves, with a view open there | Each bound it. With both standbys paused the command waits, as commits do |
| Expiring revisions | A name given again, a failover, a restore, odd times | Right |
| `strake ls` | Against a scan, after 1,500 random edits, an upload, a revert, a drop and switchovers | Within 0.3% of 20 MB. Small objects count 8 bytes more each |
| Compression | The Duplex Apartment at 30 ms and 20 Mbit/s. Then 301 views under edits and broken connections | All exact. A scan took 0.22 of the bytes, and random bytes took no more than before |
| `cache_folder`, briefly | 14 connections, after edits, a restart, a restore, damage to the file and `ungrant`, and as another account | Each was exact or denied. A warm start took 35 KB in place of 5.8 MB |
| [A copy from before a restore](165-a-copy-from-before-a-restore.md) | The old URL was limited, or revoked later, or both other members were replaced | The copy stopped within a second each time |
| [A copy of the archive](166-a-copy-of-the-archive.md) | One or both standbys had a copy, and the primary was killed under load | With one, the other led and the restore was whole. With both, a restore from the original was short and exited with 0, which the limits allow when no running member has it |

## Finds

| Find | State |
|---|---|
| A changed client could make its index's root lead to itself. Nobody could then drop the index, and every dump was incomplete | Fixed in "Let an index with tangled branches be dropped" |
| With both standbys paused, `ungrant` said that nothing was committed, and took effect later | Fixed in "Say when a grant may yet take effect" |
| Python cut a revision's expiry to 31.7 years in silence. Two tables' headers were out of line | Fixed |
| That first fix left a branch whose keys are out of range: 87 of 827 spoilt indexes still could not be dropped | Fixed in "Drop an index without reading its branches' keys" |
| `revert` gives `Corrupt` for a file with a spoilt large object | Left. Dropping the file first works, and the manual says so |
| The manual said that a watch from a lost position says `reread`. It throws, so its example would have failed at every start | The manual is mended |
| `strake verify` and `strake backup` said nothing of a damaged trail | Fixed in "Name the trail's gaps in verify and backup, and index it faster" |
| One backup, taken as the trail passed its limit, had a gap near its beginning. A restart brings back expired entries that are still in the log | Left, and in the manual |
| After `ungrant`, on an idle database, a prefetch that follows references can give a client its own old copy | Left. The account already had those bytes, and a changed object is denied |
| A restore lists later changes of rights by the files' numbers. The ungrants that it keeps are not in the restored trail | Left |

Of these fixes, only those for dropping an index were tried again here.

## Not tried

C and C#, Windows, a database from 0.4.0 and its survey, a trail of gigabytes, real loss of power, and a ninth old URL. The builds had no sanitizer. The first run of exporters, and the tests of damage, a full disk,
paused standbys, the 40,200 reads and expiring revisions, used a build from just before compression was added.
The forgeries went through the library's engine, so they did not include malformed messages.
