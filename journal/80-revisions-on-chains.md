# Revisions on today's store

**Problem.** Each design freeze took a restored copy and a second server. [02f84ef's revisions](unreleased/65-revisions.md) cured that, on a page store that was left behind.
Its main choice stands: a replaced image stays where it is, and is listed. The rest was decided again, for a store that has remnants, shelves and standbys.
The losers below were weighed on paper, but for 02f84ef's own.

## How one is made

| Option | |
|---|---|
| A record that the client puts on a page, as in 02f84ef | Two round trips, since the client must first learn its account and the server's time. The page can rot, and `strake lost` must know of it |
| A log record of its own | It needs a place in the archive, in restores, in a standby's log and in settling a lost answer |
| **A commit whose redo the core writes: a patch of an object that does not exist** | Built. One round trip. Whatever carries commits carries it, and the page stays empty. The store keeps the table in its checkpoints |

## What became simpler

| In 02f84ef | Now | What it costs |
|---|---|---|
| A new revision held a snapshot until it was folded, or each change was read from the log | None. Unfolded redo is in memory here | Nothing |
| A dropped revision lived on for its readers | They expire, and its room comes back at once. Only an administrator drops one | A backup may lack one that was dropped while it ran |
| Each revision had a set of the pages changed since | A comparison goes through the page table's heads, outside the core, and looks closer only at newer ones | Time in proportion to the file or database. Listing one change took about 0.15 ms both among 1 and among 30,000 objects. Nothing large was timed |

A base must never skip a version that a revision sees. 02f84ef checked that, and stopped the server. Here folding, compaction and mending all place images, some out of turn,
so the page index refuses such an image, and the fold comes again.

A version that is folded while its page fails to read is a remnant, which rests on the damaged image. A kept one therefore holds those places too. Otherwise a passing error would cost the revision its page for good.

## Differences

A comparison is between two views, and so belongs to the user's. That gives differences against the present with no further call, and the user can read the objects in the very state that was compared.

No page of a tree names its index. But a key's bucket is its hash, seeded with the root, so the server tests up to four of a page's keys against the root that was asked for.
A foreign leaf with a single key passes once in 2³². A split moves keys, so the server lists them page by page, and the client cancels those that only moved. That is why it holds them all in memory.

## Shares

One account could take all 1,024, or all the bytes, and then only an administrator could help. As with check-outs, an account may hold only what it leaves free. The price is that a lone account stops at half of each limit.

## Checks

400 random walks of the store against a model, with power cuts and full disks, and 1,800 fresh seeds, of which about a third use revisions, found nothing in the store.
The first run of seeds failed 72 of 200, because the client did not expect the new replies. A backup of 400 revisions, with one dropped and the server killed three times meanwhile, restored all that remained, and the 39 that were read were right.
The cluster needed no code for revisions, and 510 of its seeds passed with them in the workload.

## Left

[Entry 88](88-room-and-damage-for-revisions.md) deals with the room and the damage.

- Room for the images that a commit leaves behind is reserved when it is admitted. One that is admitted between a revision's entering the log and its indexing is counted only when it is indexed.
- A standby counts that room only as it indexes a group, so its disk may fill with more admitted than it can fold.
- Kept images are not cached. Their damage shows only to a reader, `strake verify` and backups.
- What revisions cost `yard` has not been measured here.
