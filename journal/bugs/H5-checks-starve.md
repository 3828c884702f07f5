# H5: with a database much larger than memory, checks nearly starve

**Found by** an independent comparison with `1af5ea3`, by a model. E33's fix caused it.

**How it showed.** 20 million objects in `--memory 1GiB`, at peak for 400 s, one run each, at `047b53a`. No answer was wrong.

| | `yard` | `storm` | `stall` |
|---|---|---|---|
| Checks' objects a second, of 300,000 asked: `1af5ea3` | 300,052 | 300,040 | 300,060 |
| `047b53a` | 103,132 | 85,958 | 11,762 |
| Edit p99, ms: `1af5ea3` | 16.3 | 8.7 | 13,690, and 3,929 edits unfinished |
| `047b53a` | 9.2 | 21.5 | 7.6 |
| Peak memory, MiB: `1af5ea3` | 1,045 | 1,130 | 1,239 |
| `047b53a` | 1,026 | 1,019 | 1,035 |

So in `stall` the writers no longer collapse, but a check of 20 minutes would take 8 hours.

**Cause.** Scans gave way while the backlog was within a sixteenth of its limit. With little memory it stays there,
whether or not the disk's reads are what holds the cleaner back. Also, one read of 70 ms had them give way for two
seconds, and a waiting read looked for its turn only every 5 ms.

**Fix.** The cleaner has the disk only while reads of pages wait 20 ms on average. Editors' reads may be slow for a
thirtieth of the time, and for 200 ms on end, before scans give way. A read is woken when its turn comes.

**Tests.** `StoreFaults.H5*` and `ViewPace.H5*` failed without the fix. They replace a test that compared times. Its check
took 10 times as long beside editors as alone, and now 1.6 to 2.9 times, against 1.7 to 2.4 for `1af5ea3`. With the machine
overloaded it still took up to 4.7 times. With 6 million objects in 300 MiB, at 0.3 of the peak for 50 s, checks went from
187,000 to 300,000 objects a second in `yard`, and from 265,000 to 299,000 in `stall`. Those are single runs on a busy machine.

The table's cases, run for 600 s at `3826b0b`, all carried 300,000 objects a second, within 1,031 MiB.

**What failed.** Waking reads on time was not enough alone. It cut the check from 13.8 s to 7 s, against under 1 s alone.

**Cost.** On a quick disk, checks again compete with the cleaner, as in `1af5ea3`. Editors [wait far longer](../29-what-the-fixes-cost.md#with-little-memory)
than in the table, though this fix's share of that was not measured.
