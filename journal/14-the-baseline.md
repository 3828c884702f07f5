# The baseline

**The baseline is commit `f7d88ec`.** It runs the textbook policy: every cached page is retained and
called back, views lock what they read, and a certifier waits for every reader.

TLS and accounts were there from the first running build, so there is no unencrypted baseline, and
`f7d88ec` is also the commit to compare speed with.

It was not built first and improved later. We wrote the final mechanisms with three switches, ran
the final policy, and then committed the textbook settings (`9155a3d`) to measure them on the same
code. That commit could not load the model: the name tree's upkeep held a view while it updated, and
so waited for itself. `f7d88ec` is `9155a3d` with that corrected.

## One machine

2,000 clients at peak on 20 million objects; server on 8 cores and clients on 10, with other work on
the rest; one run of 8 s each (`morning` 15 s). Waits in ms; "stalled" means that over 1% failed or
were unfinished. No run gave a wrong answer.

| Profile | Checks | Edits/s of 4,000 | Edit p50 | Edit p99 | View p99 | Floor's edit p99 | Floor's view p99 |
|---|---|---|---|---|---|---|---|
| `yard` | 3 | 949 | stalled | stalled | stalled | 1.3 | 0.3 |
| `yard` | 0 | 4,013 | 1.8 | 10.8 | 3.6 | 1.9 | 0.3 |
| `storm` | 3 | 0 | stalled | stalled | stalled | 1.3 | 0.3 |
| `storm` | 0 | 2,817 | 2,751 | stalled | stalled | 2.7 | 0.3 |
| `stall` | 3 | 801 | stalled | stalled | stalled | 1.1 | 0.3 |
| `stall` | 0 | 797 | stalled | stalled | stalled | 1.2 | 0.3 |
| `morning` | 3 | 727 of 2,716 | stalled | stalled | stalled | 1.9 | 0.5 |
| `morning` | 0 | 2,392 of 2,716 | 285 | stalled | stalled | 1.7 | 0.4 |

On a quiet machine, in three runs alternating with `7f58daa`, `yard` with checks did 868-875 edits/s.

## Separate machines

An 8-core server and two client machines, for 30 s.

| `yard` | Edits/s | Edit p99 | Floor's |
|---|---|---|---|
| With checks | 839 | 31,000 | 23 |
| Without | 4,005 | 40 | 17 |
