# Revisions

"Revision B" took a backup and a second server. A revision has to be durable, cost only the pages that
differ, hold no log, travel with replication, backups and the archive, and list what changed in time
that follows the change. A commit that does not use one must not pay for it.

## Where the old pages live

| Option | Why not, or why |
|---|---|
| A snapshot that never expires, written into checkpoints | A snapshot's version is an image plus log, so it holds a tail of log for ever. Each changed page keeps a chain of about 200 bytes, which every later commit to it prunes |
| Copy each page into a system file, by an ordinary commit, before its first change | Everything downstream comes free. But the copy must be in the log before the change, so an edit reads and logs whole pages. Copying later loses the page in a crash |
| A file of old pages for each revision | Each page is written twice, a drop merges files, and copying a store, checkpoints and space all need a second mechanism |
| **Leave the replaced image where it is, and list it** | Chosen. Images are never overwritten anyway, so this writes nothing, and compaction, checkpoints and copies treat it as any image |

The first three were weighed on paper only. The choice needs one new rule: a page's base never skips a
version that a revision sees. A read at an old commit then asks both the chain and the kept images, and
the later answer is right, so a revision is just a `Snapshot` to the rest of the server.

## How one is made

A new log record would need a place in the archive, in restores and in the settling of lost
acknowledgements, and an order against commits for `--until`. Instead a revision is a commit to a
reserved page. The core vets it and the store watches for it. Check-outs have a record of their own,
since the server changes those by itself.

Page 14 turned out to look like a tree's root to `strake repair`, which now skips it.

## Changes

Comparing page tables takes time in proportion to the database. So each revision has the set of pages
changed between it and the next, marked as commits are indexed, and rebuilt at a start from the kept
images. The server compares those pages and sends only ids. A request names both revisions and where to
go on, so a listing survives a failover.

## Backups

A restore writes through ordinary commits, so it must pass through the states in order. A backup
therefore has the oldest revision whole, then each later state's changed pages. Keeping the present
state first would have stored most differing pages twice, and made the restore go back and then forward.

## At the limit

Dropping the oldest loses what someone issued to a class society. Refusing saves stops the yard for the
sake of an archive. So only new revisions are refused, with a problem reported from 80%. The overshoot
is bounded: after the last revision each page is kept once more at most. A commit reserves room for the
page that it leaves behind, so a full disk refuses commits as before, and does not strand the cleaner.

## A wrong guess

At first a revision held no snapshot at all, since the log has every unfolded change. But then each version
that it sees is rebuilt with one read for each change. In the runs below the server read 3.2 GB, against
17 MB with no revisions. A new revision now also holds a snapshot until the cleaner has passed it, and the
server reads 92 MB. The version without is 59e34a8.

## Figures

At 9b42fb4, on a 32-core machine with other work on it, so only the comparisons mean much. `yard` at
peak on a million objects with 400 clients and no design checks, for 6 s, with two servers in turn. Three runs each:

| | Edit p50, ms | Edit p99, ms | Server CPU for a transaction, µs |
|---|---|---|---|
| No revisions | 2.4, 1.7, 2.4 | 14.4, 11.8, 8.9 | 81, 81, 92 |
| Ten in place | 2.4, 1.1, 1.3 | 13.1, 5.4, 4.8 | 80, 63, 69 |
| No revisions, earlier | 1.5, 1.5, 1.2 | 5.4, 5.8, 3.7 | 74, 77, 65 |
| Ten, with one created during each run, and one dropped in the last two | 1.5, 1.3, 1.1 | 6.6, 6.6, 6.0 | 75, 71, 68 |

Revisions in place cost nothing that this noise lets one see. Creating one may add 1 to 2 ms to the p99
of those seconds, in which the cleaner writes each changed page twice. The standard model was not run.

`strake-bench paths revisions`, with a million objects of 200 bytes:

| | Near | 30 ms away |
|---|---|---|
| Create | 3.6 ms | 69 ms |
| List | 0.6 ms | 33 ms |
| Drop | 2.8 ms | 72 ms |
| Open a view and read one object | 0.9 ms | 66 ms |
| Scan all of them | 0.38 s | 6.1 s |
| List 1 change | 0.6 ms | 32 ms |
| List a million changes | 0.22 s | 2.1 s |

## Left out

Kept images are not scrubbed, mended from another member, or cached. `verify` and backups read them.
