# 185. Pages that pass the cache by

**Problem.** `roam` is sent 29 KB where it lacks 16, in 25 parts, with 20 notices. We counted in the client what each was for, and whether its copy had ever been used again.
All figures are for each transaction, from single runs of 500 clients on 5 million objects with one seed. `roam` ran at 0.72 of each client's peak rate, and was counted after 20 s. The rest ran at that rate in full, after 8 s.

| `roam`, before | Parts | KB | Notices |
|---|---|---|---|
| Named objects | 3.8 | 10.7 | |
| Guesses from a first miss, mostly an area's 60 assemblies | 14.6 | 5.7 | |
| Other guesses, mostly routes | 5.1 | 1.2 | |
| Refreshes | 1.4 | 1.2 | |
| Notices of copies in repeated use | | 6.4 | 5.2 |
| Notices of copies with one use to their credit, or none | | 2.8 | 15 |

By arithmetic, an object of a popular area changes 125 times at full size for each time that one client reads it, whatever the area's rank. So no copy there can pay. Yet each was tracked, took its notices and was evicted.
`tangle` does the same with the links of its chains: 10 of its 31 notices.

## The decision

A new copy is on trial until a later transaction uses it. The client remembers the pages that it has lately seen, in 0.4% of its cache's size, and so knows each one's past: unknown, seen once, unchanged since, back quickly, tried in vain, or proven.
Each kind of past has an account. A use earns 8 notices, and a failed trial costs its notices and 2 more. While an account is in debt, such pages are not tracked. One transaction in 64 takes in everything, so that the accounts go on learning.
An update can read guesses only from tracked copies (N11), so those are tracked, and evicted in its commit's message. The server and the protocol did not change.

| Option | `roam`'s notices; tracked parts | |
|---|---|---|
| Before | 20; 13.5 | |
| One account for all trials | 10; 8.8, on a starved machine | The successes of pages that had come back kept lifting it out of debt |
| One account, for unknown pages only. Any page that comes back is tracked | 10.5; 9.1 | Nothing could learn that coming back proves little |
| **An account for each kind of past** | 11.4; 9.4 | **A wrong guess:** we expected it to halve the rest. It is no better here. We kept it since none of its answers is fixed in advance |
| A score for each 64 pages | | On paper. A route has one page in each |

An account spends what it earns, so 2.5 copies are still tracked in vain, with 5 notices. Most are guesses, which share the fate of the page that they were followed from.

**The price.** While an account is in debt, a page that will be used again is fetched two or three times before it is cached. That includes a prefetch whose only aim is to fill the cache.
A test of an update's memory failed, and we took this for the cause. **That was a wrong guess:** it was [the table of pages lately seen](218-changed-tests-again.md#a-test-that-was-right).

## What each change gains

They were counted together. Each moves its own counts, but for the two about retaining, whose shares of the callbacks were not told apart.

| Change | Profile | Before | After |
|---|---|---|---|
| Trials | `roam`: notices; tracked parts; evictions | 20; 13.5; 7.4 | 11; 9.4; 5.0 |
| | `tangle`: notices | 31 | 22 |
| A view does not name pages whose notices bring their redo | Pages named only to be confirmed: `tangle`; `keys`; `spatial` | 9.5; 9.7; 0.8 | 1.1; 1.6; 0.1 |
| | The price: KB of redo in `keys`, and of parts | 9.9; 2.7 | 10.6; 2.1 |
| A near client renews its read lease after 7/8 of it | Pings: `yard`; `share` | 0.054; 0.034 | 0.031; 0.020 |
| A page that is recalled twice within four uses is slower to be retained | Callbacks: `yard`; `share` | 0.031; 0.031 | 0.005; 0.016 |
| A connection in debt is ever slower to retain | Callbacks in `roam`, with trials | 0.052 | 0.029 |
| A passing page's request has no base | Share of `roam`'s samples that find what has changed | 0.5% | 0.2% |
| One pass finds the narrow copies that a commit reaches | Not measured by itself | | |

Five in six of `yard`'s callbacks were for the hot page. A narrow copy of a seldom written top assembly looked quiet after two uses, and was retained, although others write each of those far more often than one client reads it.

**In CPU it is little.** In one profile each, tracking, evicting, contesting, posting, composing and finding changes fell from 7.7% of `roam`'s samples to 4.8%. The second build also had the longer list below, and other work on the server.
At full size a popular page has four times the writers, so the gain should be larger. That was not measured here.

## What lost

| Tried | Counts in `roam` | Server µs |
|---|---|---|
| [A guess pays for each of its parts](185-guesses-pay-for-parts.patch), so an area's assemblies are no longer guessed | 13 parts for 24, 22.5 KB for 28, and 1.92 round trips for 1.62 | 182, 182, 181 against 179, 177, alternately. It also failed two tests of round trips |
| [Redo for 512 neighbourhoods instead of 64](185-longer-list-for-redo.patch), with the list sent only when it changes | 0.45 refreshes and 0.01 round trips fewer, and 1 KB more | Not timed. On paper it breaks even |
| Warming the page of a chain's one next link | None | Following went from 6.1% of the samples to 7.0%. Reverted |

We had priced the first at 7 µs saved. So a round trip costs the server at least as much as 35 parts and 18 KB do, and the guesses that looked like waste are the cheaper way.

## What stands in the way

| Messages that reach the server | `yard` | `share` | `spatial` | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|---|
| First fetches | 0.26 | 0.36 | 1.00 | 1.00 | 1.00 | 1.00 |
| Later fetches | 0.03 | 0.13 | 0.24 | 0.28 | 0.07 | 0.48 |
| Commits | 0.12 | 0.12 | 0.12 | 0.12 | 0.12 | 0.12 |
| Pings | 0.031 | 0.020 | | | | |
| Answers to callbacks | 0.005 | 0.016 | 0.005 | 0.003 | 0.008 | 0.029 |
| Requests for serials | 0.002 | 0.006 | 0.002 | 0.001 | 0.001 | 0.042 |

The design checks' scans are left out. Heartbeats, evictions and the ends of views ride on those messages.

- **`roam`'s exchanges are already fewer than the floor's.** By arithmetic, 0.35 of its later fetches are the second step into an area that no cache could hold, and most of the rest follow a crew's move.
- **Its bytes stay at 28 KB.** Guesses take 6.6 of them, and pay. Redo takes 8.5, and by arithmetic three tenths of a crew's changes are overwritten before a member reads them, which nobody can know in advance.
- **`yard`'s first fetches are the hot page's,** which the floor makes too.
- **The notices that are left in `tangle` and `spatial`** are a crew's changes to what its members keep reading. Each changed page has four such holders.
- **Not built:** serials that ride on a fetch. It needs grants that are durable in advance, would save about 1% of `roam`, and matters less as a session collects its blocks. Nor are notices encoded straight from the queue: composing them is 1.5% in all.

## The simulator checks notices

N18 had no checker of its own. `CopyChecker` works out from the messages alone the most that each client can know of each page. It requires a notice of every commit to any of that, in the first message whose state holds the commit.
We took out N18's five parts in turn, and ran 150 seeds. Without replies, bases or a session's own commits, 40, 91 and 4 seeds failed. No seed noticed the loss of what a notice's redo teaches, or of a clear, so those two still rest on scripts.
