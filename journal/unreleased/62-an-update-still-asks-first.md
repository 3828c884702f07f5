# An update still asks first

**Problem.** Where a client's copies are tracked and not retained, an edit takes one exchange to hear
what has changed, and then its commit. In `share` that is every edit, though its neighbours almost
never write what it reads. [The read path](50-one-round-trip-for-a-transaction.md) left the other side,
`eager`, unbuilt: read at once, and let the commit find out.

## What was built (a386385)

Reading at once everywhere was never an option. In `roam` a crew changes each home area twice a second,
so by arithmetic one edit in twelve there would be rerun, and more in the popular areas. So an update
read ahead only if:

- `Database::update` ran it, for the first time, within the read lease;
- 16 transactions in a row had used those 64 pages with no notice of anything cached there.

One that then threw, or aborted, was first confirmed with the server, and rerun if it had read too early.

One binary, 200 clients at a tenth of peak, every tenth of them 10 ms away. The machine had twice as much
work as cores, so only the counts are exact.

| | Round trips of an edit | Distant edit p50, ms | Distant edit p99, ms |
|---|---|---|---|
| `share`: asks first; `eager` | 2.12; 1.84 | 33; 35 | 101; 113 |
| `yard` | 1.26; 1.24 | 20; 20 | 44; 46 |
| `roam` | 2.58; 2.58 | 47; 43 | 155; 120 |

Reruns did not change. `share` gained less than it could, since the glances at teammates' objects drew
notices that made whole neighbourhoods look unsafe. With that [mended](63-asking-for-less.md) it would at
best have come to `yard`'s 1.25.

## Why it went (4f6b881)

**It cannot move p99.** One edit in five reads the hot page, and must fetch it. So the slowest 1% have
two or more round trips either way, in all three profiles.

**It weakens what a program sees.** The simulator's checker failed one seed in 160: an attempt read a
value older than a commit that had been acknowledged before it began. That attempt could never commit, so
P2 and P3 held. But the first release never showed a function such a state, and the benchmark and the
checker both count it as a wrong answer. Keeping `eager` meant loosening both, for one profile's median.

**What stayed** is its judgement of where copies are likely to stand. There a prefetch names only what it
lacks, and being wrong costs a round trip and shows nothing.

**What would give the same gain safely** is to retain objects and not pages, so that a neighbour's write
calls nobody back. Views would gain too. It needs each holder's exact set of objects at the server: a mask
of 64 bits would do for a fresh page, but by arithmetic gives false callbacks for one write in three once
objects have been replaced. It was not built.
