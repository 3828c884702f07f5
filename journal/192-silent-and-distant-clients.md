# 192. Whose wait a silent or distant client becomes

## A laptop that sleeps

A writer of a page that a silent client retains must outwait its read lease, for up to 0.525 s. That is promised. But a commit that had arrived was never overruled, so it kept all its other locks meanwhile.
The writers of anything that it had read or written waited as long, with their own locks, and so on. This was found by reading the code, and `SilentHolder` shows it.

| Option | |
|---|---|
| A shorter read lease | More pings from every client, and the wait still spreads |
| Call back before taking any lock | Not built. An update holds its read locks already |
| Overrule the stuck commit, and let it run again at once | Not built. Its reservation would take the same locks, with twice the grace |
| **Overrule it, and hold its answer until the callback has ended** | Kept. It waits with no locks, and one rerun is enough |

A commit counts as stuck when no callback of the page that it awaits has been answered for 30 ms. It loses only if it is past its grace, and a writer needs one of its locks on another page.
In the simulator such a writer waited 521 ms, and now waits for the rest of the grace, under 42 ms. The cost is a `Conflict` for a transaction that would have been slow. No profile with sleeping clients was run.

## Clients 30 ms away

The target is that near clients are carried when a tenth are distant. These are single runs at a quarter of full size and a fifth of peak, with the [window](190-a-window-of-updates.md).

| | Near edits' p99, ms | Those that waited over 15 ms for locks and callbacks | Overruled a second |
|---|---|---|---|
| `tangle --far-ms 30` | 18 | 0.1-1% | 1-5 |
| `spatial --far-ms 30` | 49 | 2% | 16-25 |

**`spatial` misses it, and a promise is in the way.** A distant edit there is open for 70 ms, and has read the upper nodes of the tree. A near writer of one owes it 30 ms and a round trip, or more if it is a rerun.
The only cures that are known take that grace away. Both [were built](71-far-first-runs-take-no-lock.md), and [taken out](bugs/OT1-OT2-promises-that-had-gained-caveats.md) for that reason.
