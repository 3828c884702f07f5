# H5: with a database much larger than memory, checks nearly starve

**Open.**

**Found by** an independent comparison with `1af5ea3`, by a model. E33's fix is the likely cause; that was not isolated.

**How it showed.** 20 million objects in `--memory 1GiB`, at peak for 400 s, one run each, at `047b53a`. No answer was wrong.

| | `yard` | `storm` | `stall` |
|---|---|---|---|
| Checks' objects a second, of 300,000 asked: `1af5ea3` | 300,052 | 300,040 | 300,060 |
| Now | 103,132 | 85,958 | 11,762 |
| Edit p99, ms: `1af5ea3` | 16.3 | 8.7 | 13,690, and 3,929 edits unfinished |
| Now | 9.2 | 21.5 | 7.6 |
| Peak memory, MiB: `1af5ea3` | 1,045 | 1,130 | 1,239 |
| Now | 1,026 | 1,019 | 1,035 |

So in `stall` the writers no longer collapse, but a check of 20 minutes would take 8 hours.

**Suspected cause.** Scans give way while the backlog is within a sixteenth of its limit. With little memory it stays
there, whether or not the disk's reads are what holds the cleaner back.

**Tried.** A waiting read looks for its turn only every 5 ms, which is far longer than a read of a fast disk takes. Waking
it when its turn comes cut the test's check from 13.8 s to 6.4 and 7.6 s, against under 1 s alone. That is not enough, and
was not kept. Next is to give way only while the cleaner's own reads are slow.

**Test.** `Known.H5_checks_starve.beside_a_busy_cleaner`.
