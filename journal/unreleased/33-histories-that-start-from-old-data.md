# Histories that start from old data

**Problem.** Four faults, each reproduced. After a restore, a new object got the id of a discarded
one, and the client that held that id overwrote it. An upload that outlived a restore read out of
bounds. An old `cp -a` of the folder was served as if it were current. And a client that had read
once from such a copy stopped the real server.

The simulator missed the first and the last because its only new history was an empty database, and
it never went back to the real disk. The checker compared ids only within one history.

## Ids

A backup cannot know what was handed out after it, and two restores of it share nothing.

| Option | Against it |
|---|---|
| Skip a fixed number of serials or pages | Two restores skip to the same place. Skipped pages also cost memory and scans |
| Put the history in each id | Ids would be wider, and programs store them in their objects |
| Give out nothing more in inherited extents | `create_near` would lose its locality for ever |
| Draw serials at random | It is a matter of odds |

We built only the last. A fresh page still gets 1,024 consecutive serials, from a multiple of 1,024,
so `Page::lower_bound` subtracts the page's first block and keeps its direct hit. A history that began
empty has the ids that it always had, which also makes its discarded ids certain to miss.

The draw is ordinary extent records, with the origin in a field that extent 0 never used. So the log,
checkpoints, backups, archives and dumps carry it with no change of format. A field of its own would
read better, at the price of two forms of an extent in each of those five.

An index's id was its root page, and pages cannot be drawn. A tag in the root would leave no bits to
find the root with, so a drawn id goes through a small tree. That is one more cached lookup for each
index that a transaction turns to, and only after a restore.

Our first version let `create_at` accept a discarded id, since it lay below the extent's next serial.
The object then landed in whichever file had the extent now. Hence `is_foreign`. It knows only the
present history's extents. In an inherited one the id is accepted: it names no other object, and the
file is right unless the id was discarded two or more restores ago.

## Copies

| Mark | Against it |
|---|---|
| The path, the device number or the machine | Renames and remounts change them |
| The inode number | ext4 gives it to the next file, so `rm -r` and `cp -a` can keep it |
| The inode number and birth time | `cp -a old/. db` writes into the same files and keeps both |
| The change time | `chown`, `chmod` and relabelling change it |
| The inode number and birth time, in a name that keeps changing | Chosen |

A rename needs no space and no force, since either name is true. A copy that is written over the folder
brings a second mark, unless it was taken in the last second before a crash. A copy of a running server
can miss the mark as it is renamed, so a second file says that there should be one.

`adopt --new-history` works in place: it logs the draw, and then writes the new history into the root.
Rebuilding the folder as a restore does would need twice the disk, and could not swap three mounts at once.

## The witness

It named the epoch of the server that gave it. A copy begins an epoch that the real server never hears
of, so merely reading there proved the real one "behind". It now names the epoch that made the commit.

The signature was never made for each message, only for each force. Moving it to another thread would
have added a hand-over to save little, so we made it cheap instead.

| | Before | After |
|---|---|---|
| One signature, in a loop | HMAC-SHA-256, 1,270 ns | SipHash with its key kept, 53 ns |
| Bytes in each message | 32 | 16 |
