# 360. Large views wait for spare time

**Problem.** One kind of traffic was known not to be carried: most clients connect cold at once and open their blocks, while the rest edit, with an edit p99 of 120 to 220 ms.
Only that sentence was known of it. `morning` does not show it: its clients fetch 14 KB a transaction, and its p99 is 7 ms.

## A profile that shows it

`shift` has 1,500 clients connect within a second and open their blocks, while 500 carry the peak. Its first form (a023207d) had half of them scan 16 MB, and half prefetch a home and a catalogue of 4 MB.
d127e40f carried that on a quiet machine, at 12.6 ms. So b21cf121 has the second half prefetch their whole block, as the description says. That is 25 GB in all.

## Causes

| | Cause | Seen as |
|---|---|---|
| 1 | Large fetches waited in the line of work that has begun. With 64 of them there the server counted as crowded, and every new edit went to the backlog, where it took turns one for one with replies of 512 KiB | Edits start late, by seconds |
| 2 | A scan that saw 10 ms of queueing took its link for slow, and asked for one page at a time. So a busy server got eight times the messages | 210 round trips and 1,700 messages for an opening, against 16 and 130 |
| 3 | Scans of pages in memory were built by four threads of low priority, behind scans that were waiting for their turn at the disk | With the host withholding CPUs, 734 of 1,500 openings never ended, and design checks fell to 2% |

## Options

| Option | Outcome |
|---|---|
| Fair queueing by each connection's recent CPU time | Not built. 1,500 openers share five CPUs, which is 3 ms a second each. An engineer uses 1 to 4, so it would not tell them apart |
| Send large views to the scans' threads | Not built. They would wait behind scans that are held back from the disk, and a thread of low priority would hold shards of the copy table |
| **A last line in the workers' scheduler, for the replies of large views** | Chosen (64a8dd66). A view holds no locks, and only its reply waits: its message is taken in at once, so callbacks' answers and commits on that connection pass it |
| The server tells a scan how long each reply waited there | Built, in 64a8dd66, and removed. It took round trips from 209 to 36. But a workstation whose own CPU is busy looks like a slow link too, and then they were 212 again. It also needed a field in the protocol |
| **The scan looks at the spacing of its replies** | Chosen (1ef2f79b): 15 to 21 round trips. A slow link or disk spaces replies out. A busy server, which now builds four in a turn, and a busy workstation, pass them on in bunches |

## Figures

`bench/scripts/yardstick --where --seconds 15 shift`, at full size on a quiet 32-core virtual machine, in three alternating pairs. *Before* has d127e40f's server and library.
*After* is e9492768 with a change to indexes, so it also has the work on the disk, the heap and the cache. The host withheld 1.5 CPUs in its first run, and at most 0.3 in the others.

| | Before | After |
|---|---|---|
| Edit p99, ms | 377, 235, 319 | 17, 13, 12 |
| The longest edit | 2,145, 1,246, 1,565 | 53, 39, 36 |
| View p99 | 285, 143, 231 | 6.0, 3.6, 3.3 |
| The median opening, s | 5.4, 4.7, 5.4 | **7.8, 6.6, 6.7** |
| Its p99 | 20, 17, 20 | 9.4, 8.2, 8.1 |
| Openings that never ended | 376, 0, 60 | 0, 0, 0 |
| Design checks, thousands of objects a second, of 300 | 6, 7, 6 | 300, 300, 300 |
| Server µs a transaction, openings included | 191, 182, 189 | 156, 148, 147 |

The median opening is slower, since scans now get their share and edits go first. The last line and the scan's rule were not timed apart at full size. The round trips above are each one's gain by itself.
The first form starved a connection's scan behind its own small views: see [XA4](bugs/XA4-small-views-starved-a-scan.md).

On one server CPU of a shared machine, with 200 clients at 0.08 of peak, the harsher profile and only these changes, one run each: edit p99 went from 1,443 to 34 ms, the median opening from 5.4 to 4.2 s, and the longest from 11.1 to 5.8 s.

**What it costs elsewhere.** `strake-bench paths`, twice each in turn on that shared machine, in ms:

| | Before | After |
|---|---|---|
| One scan of a million objects | 296, 220 | 202, 192 |
| Eight at once | 840, 520 | 403, 440 |
| OO7's cold T1, a large view of small fetches | 38, 49 | 49, 48 |

While the server is overloaded, a view of over 64 new pages gets only one turn in 5 ms from each worker, and those are shared among all such views.

## Wrong guesses, and what stands in the way

- I first blamed the server for every slow edit of a small run. With three CPUs for 400 clients, the openers had taken the editors' CPUs: the slowest edits spent 35 to 45 ms in the client's own code.
  With the openers in other processes and on other CPUs, the same two builds had 11.5 and 9.4 ms. On one machine that effect stays, and no server can remove it.
- In this virtual machine, clearing fresh memory took a quarter of the clients' CPU, and over a third of the server's, during an opening.
- Journal 280 had two leads on the holding back of new transactions. Neither is a bug. A client answers a callback at once with a message of its own, which passes a new transaction. Held replies go when their session does, just after its close.
  The one stalled run of `yard` that raised the doubt began after 11 GB had been written. A first run after a build did the same on the quiet machine, at 24 ms, and its slowest edits spent 26 of 31 ms on the log. The next run had 5.5.
