# Splits behind the caller

**Problem.** 200 binds by a cold client are to take at most 4 round trips. They took 3, and then the
committing thread went on to split the leaves that it had overfilled: a view, a divide and a drain, each
with several trips. A split that gave way was also forgotten, so nothing guaranteed that a busy leaf was
ever split: `TakeAscendingKeysFromManyClientsWithoutAborts` once failed on its count of leaves.

Each row is 30 cold clients that bind 200 keys each, into an index grown to 50,000.

| Round trips | Before | After |
|---|---|---|
| Random keys of 16 bytes | 3 for 9 clients; 11 to 20 for the rest | 3 for all |
| Ascending keys | 3 for 8 clients; 11 to 14 for the rest | 3 for all |
| Random keys of 100 bytes | 11 to 53 | 3 for all |

| Option | Result |
|---|---|
| Split inside the committing transaction | Not built: two inserters that both split would deadlock on the header |
| Overlap the split's trips with the commit's | Not built: a divide and a drain need two commits in turn after it, and one trip is spare |
| A second connection for upkeep | Not built: it doubles sessions, and starts with a cold cache |
| Upkeep in the server | Not built: it would have to run the client's tree code, in a cluster too |
| A thread of the same connection | Chosen |

The thread exists only while there are chores. To the server it is one more thread of the program, so
no rule changes. The simulator has no such thread and runs the same chores inline, beside its clients'
other threads. The janitor tries a leaf that was in use again, for most of a minute.

Inserters are no longer slowed by their own upkeep, so they could outrun it. From 64 KB on they split
the leaf themselves, as before. Room is made before a commit from 32 KB for one leaf, where it was 16.
Closing a connection waits up to 2 s for chores, or else short programs would never split anything.

## A load that looks before it binds

A lookup that finds nothing locks the leaf's header, so no upkeep can make room for that load, and it
splits the leaf itself. It used to lock the whole leaf and move its keys, which defeated, or lost to,
anyone who used any key there. Now it only divides: it writes headers, and leaves the keys with the
donor. Three loads of 20,000 keys beside ten editors took 4 runs, and now take 3.

**What it still does badly.** Two such loads that are open together and both bring over 256 KB to one
leaf each hold the header that the other must write, so one is rerun: four at a time take 17 or 18
runs for 12 commits, before and after. Loads that only bind take 12. We found no sound cure in the tree:

| Idea | Why not |
|---|---|
| Look through a view, and confirm at the commit | A later read could show the work of whoever bound the key, against P3 |
| Give up the headers when the function returns | The other load is still inside its function |
| Lock a key's hash on a page of its own | Every bind would write that one page, and each lookup would still need the leaf as of its lock |
| Let a new leaf's inserters also write the donor's bucket | A lookup could not tell from the donor alone that the key had gone in since |
