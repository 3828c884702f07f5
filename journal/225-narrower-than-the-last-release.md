# 225. Narrower than the last release

A program that follows 0.4.0's manual must keep working. [Entry 218](218-changed-tests-again.md#promises-and-limits-against-040) listed four places where the product had become narrower, and
[entry 215](215-testing-rights-the-trail-and-standbys.md#finds) had left one wrong answer. Each was tried from Python or in the simulator. Times are single runs on a very busy machine.

| | Found | Outcome |
|---|---|---|
| Moving over 380,000 objects out of crowded pages | 0.4.0 commits it, and the new code refused it | Fixed, unless the transaction has also locked the database |
| An old copy after `ungrant` | Wider than was reported | Fixed |
| A commit behind a silent client can get `Conflict` | A healthy distant client counted as silent | That is fixed. The rest stays |
| A prefetch may not fill the cache | It costs one more fetch | Stays |
| Updates start in turn | No deadlock and no timeout | Stays |
| Two imports conflict | The inference holds, but was not the whole cause | Stays |

## Objects that outgrow their pages

A program creates 600,000 empty objects, and then writes 100 bytes to each in one update. 0.4.0 took 32 s. The new code threw `LimitExceeded`, since the owners of the new pages must fit one frame. It now takes 17 s,
and 20 s for a limited account, which can read them all back.

| Option | |
|---|---|
| Spread the orders over several parts, or raise the frame | Not built. Either changes the protocol, and the first the log too |
| Leave the rest without owners | Not built. Limited accounts would be denied their own objects |
| **Name the excess first, in commits of their own** | Kept. Only a transaction that used to be refused gets there |

Only chunks are named ahead. If the transaction then aborts, such a page is like an erased chunk's, and is never handed out again. A naming that is in doubt gives `Unavailable`, since the transaction itself was not sent.
A transaction that has read over 65,536 pages has locked the database, and blocks the naming. It still gets `LimitExceeded`.

The tests take empty pages from the engine, which needs under a second for each 380,000. **A wrong guess:** the test of the remaining limit first read for update, and so locked no database. Only plain reads escalate.

## An old copy after `ungrant`

The prefetch was innocent. An untracked copy serves views of the states in which it was current, and a change of rights makes no new state. So on an idle database, *any* exchange that gave a view its snapshot opened all the old copies to it.
Reading another object did so, as did looking up a name. The existing test read the forbidden object first, and so always asked the server.

When a limited account's session ends, its copies now count as stored, like those from a cache folder. They are only the bases of fetches until the server confirms them. Clearing the cache was simpler, but would cost a subcontractor all of it at each reconnection.

## A commit behind a silent client

A callback was overdue after 30 ms, whatever the distance. With a holder 60 ms away, which answered at once, a commit got `Conflict`. The 30 ms now start when a far holder's answer is due.

The rest stays. Others wait 42 ms in place of 521, and in 0.4.0 too an update could lose to a writer after 30 ms, so a program that uses `begin` had to expect `Conflict`. Sparing such programs would need a new field in the protocol.
`SilentHolder.CostsACommitByHandOneConflict` shows that the id's outcome is "aborted", and that the next attempt does not wait.

## A prefetch that only fills the cache

| KB received by a prefetch, and by three later views that read the same | 0.4.0 | Now |
|---|---|---|
| A new connection | 2,179; 10; 0; 0 | 2,180; 11; 0; 0 |
| One whose last 3,400 reads were each overwritten before it came back | 580; 3; 0; 0 | 580; **580**; 3; 0 |

So warming a cache at the start works as before, and no answer changes. Exempting prefetches would undo much of [entry 185](185-pages-that-pass-the-cache-by.md), whose workloads prefetch what they read. It was not built.

## Updates that stay open

A seat lapses after 0.1 s at most, and the window grows while the core is idle, so open updates cannot keep others out.

| In the simulator | The default of 48 seats, 480 updates | 2 seats, 500 updates |
|---|---|---|
| One thread holds them all open: the longest first read | 0.2 ms | 9.8 ms |
| Each has a thread, and waits inside for all the others: until all have committed | 45 ms | 86 ms |

Neither ran beside an overload. By arithmetic, 48 seats that each lapse still admit 480 updates a second.

## Two imports

One update finds a key absent and binds it. Another client then commits 9,000 other keys into the same leaf.

| The first client | Its commit |
|---|---|
| Answers | Succeeds |
| Is cut off for 4 s, before it has disclosed its cached read | `Conflict`: the range "changed after this transaction read it" |
| Is cut off for 4 s, with the read locked | `Conflict`: it "had held" the range "for too long" |
| Is cut off, but only 9 keys are added | Succeeds |

The second row bears out entry 218. The third is new: a split needs the client to trade its lock on the leaf, so a stalled client loses even with no cached read. Sparing it would make the writer wait past the grace, so it stays.

## Not done

The other finds of entry 215 are as they were: `revert` of a spoilt large object, the gap in a backup's trail, and how a restore lists rights.
