# Cheaper notices, and what each exchange is for

## A notice points at its redo

**Problem.** Each holder of a page looked a notice's redo up again, under the page index's mutex, and took a counted reference to it. With [narrow copies](140-narrow-copies.md), that was 6% of the server in `tangle`, or 10 µs a transaction.

**Decision.** The redo is found once, when the notice is posted, and each mailbox keeps its address in two more words. A message borrows those bytes under the store's guard, if their commit is not yet folded.
An idle client therefore pins nothing. The other option was a ring of recent commits for the notices' own use, which would have kept all redo twice.

We also had helper threads post a large group's notices, a set of extents each. At full size the helpers did not pay: the log's threads went from 0.85 to 0.82 of a CPU, and the helpers took 0.43. We had planned to sort each mailbox by commit. That proved needless: a state becomes visible only when all of its notices are posted,
and a client needs their order only within a page.

A set of up to four ranges is now 40 plain bytes, where it was a `small_vector` that pointed into itself. **None of these three was timed by itself.** The lookup that went is the 10 µs above.

## What the exchanges and bytes are for

Counted in the client, for each transaction, before narrow copies. Single runs at a quarter of full size.

| | `yard` | `spatial` | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|
| First fetches | 0.26 | 1.00 | 1.00 | 1.00 | 1.00 |
| Commits | 0.12 | 0.12 | 0.12 | 0.12 | 0.11 |
| Later fetches of what the client lacked | 0.03 | 0.22 | 0.09 | 0.26 | 0.56 |
| Descents of a busy index | | | 0.19 | | |
| Callbacks | 0.04 | | | 0.01 | 0.05 |
| Pings for the read lease | 0.05 | | | | |
| Requests for serials | | | | | 0.04 |
| KB of redo; of that, on objects that had been read | 0; 0 | 11.2; 9.9 | 9.9; 9.8 | 3.4; 2.6 | 8.4; 6.4 |
| KB of named pages; of guesses and refreshes | 1.5; 0 | 2.7; 0.4 | 2.4; 0.5 | 2.4; 3.8 | 12.8; 7.2 |
| Pages named only to be confirmed | 0.1 | 1.0 | 9.9 | 9.7 | 0.9 |

- **Where a crew shares its objects, the first fetch stays.** On paper, retaining them would cost four callbacks for each edit, or 0.47 a transaction, and the changes would still have to be sent.
- **`spatial` and `keys` are near their least bytes.** By arithmetic, four fifths of what a crew writes is read by each member before it is written again.
- **`roam` is still sent twice what it lacks,** about equally by guesses and by redo. Nothing was changed there.

## Written, and merged later

A patch had four changes. [Entry 185](185-pages-that-pass-the-cache-by.md) has their gains, and limits the third to copies that are on trial. As first written, that failed one test of the cache's policy. With all four, one run of `tangle` named 1.5 pages only to confirm them where it had named 10, and had 25 notices
for 31, 9.8 KB for 10.5 and 1.19 messages for 1.22. The rest are estimates.

| Change | Expected |
|---|---|
| A view does not name pages whose notices bring their redo | Nine pages fewer in a fetch of `keys` and `tangle`. In `tangle`, looking up what their narrow copies hold takes 5 µs |
| One pass over a page's ranges finds all the narrow copies that a commit reaches | A search for each holder takes up to 6% of the server in `share` |
| A copy that was used once is untracked after three notices of other objects | Up to 9 notices in `tangle`, and 6 in `roam` |
| A near client renews its read lease after 7/8 of it, not 2/3 | Half of the pings |

**Open.** At full size `tangle` reran 3.6% of its edits after narrow copies, and 2.0% before, with other changes in between. At a quarter of that size it reran 0.3% both times.
Updates now read from the cache some pages that they used to fetch under a lock, so narrow copies may be the cause.
