# Many machines

**Question.** Does `yard` at peak, from 2,000 client processes on 10, 100 and 999 machines, stay within
twice the floor, and keep its promises when machines fail?

**Answer.** On 10 machines it carries the peak, at about three times the floor's edit p99: a miss.
On 100 it does so only on a server that has its cores to itself. The one run on 999 was spoilt by its
script, and shows nothing about speed. No run gave a wrong answer.

## Method

Virtual AMD EPYC machines: a server of 8 cores with 20 million objects and default settings, and
clients of 4 cores (10 machines) or 1. Traffic goes through tunnels that use the machines' own cores,
with a round trip of 1-2 ms when idle. Each row is one run of 40 or 60 s with design checks, after the
floor on the same machines. Times are in ms.

| Machines | Code | Edit p50, p99 | Floor | View p99; floor | |
|---|---|---|---|---|---|
| 10 | `9b59f35` | 6.4, 38 | 2.1, 11 | 17; 4.7 | |
| 10 | `7556651` | 9.4, 73 | 2.7, 8.9 | 39; 4.3 | Two of the floor's parts missed the start |
| 10 | `7556651` | 7.6, 57 | 3.2, 14 | 28; 6.3 | The same machines again |
| 10 | `5b3b821` | 2.0, 18 | 1.4, 6.7 | 6.0; 3.1 | 30 s, started at the barrier |
| 4 | `2254b22` | 2.8, 19 | 1.6, 6.0 | 7.9; 2.8 | Likewise, with 4 million objects |
| 50 | `a569b45` | 8.9, 59 | 3.7, 8.9 | 25; 4.1 | |
| 100 | `9b59f35` | 29, 570 | 22, 294 | 344; 201 | The server's host took 1-3 of its cores |
| 100 | `9b59f35` | 51, 9,395 | 18, 319 | 8,858; 226 | Another such host; 3,910 transactions unfinished |
| 100 | `a5dcf18` | 4.5, 27 | 4.0, 88 | 11; 42 | The quietest of six servers |

The last row is not a win: its host took two cores for part of the floor's run, and in its quiet
seconds the floor's p99 was about 10 ms. Servers differ more than versions do, so the rows do not
compare versions. The server spent 48-74 µs on a transaction and the floor 17-22. The gap in waits
has no profile.

## Faults at peak

In a second run of 95-110 s, some client machines were cut off for 20 s, as many lost their power, and
then the server did. `strake-fault-client` recorded histories on those machines and on a few others.

| Machines | Code | Cut off; killed | Recorded attempts | A new connection commits after | Waits are as before after |
|---|---|---|---|---|---|
| 10 | `9b59f35` | 1; 1 | 7,733 | 3.2 s | 12 s |
| 10 | `7556651` | 1; 1 | 6,624 | 3.7 s | 13 s |
| 50 | `a569b45` | 4; 4 | 14,165 | 2.9 s | Not in the 37 s that were left |
| 100, short of cores | `9b59f35` | 5; 5 | 9,653 | 3.1 s | Never: 9% of transactions failed or were unfinished |
| 100 | `a5dcf18` | 5; 5 | 21,921 | 2.1 s | 11 s |

Every history passed with 2 ms allowed between corrected clocks, and every surviving machine's audit
found all its edits. A killed machine's ledger dies with it, so only its recorder's commits are audited.
In the second row, that machine's benchmark had missed the start.

The stall on 50 machines led to [relays of writers](23-relays-of-writers.md). The one on 100 began
before any fault: 200 transactions were waiting for locks 14 s into the run, and 700 after the restart.
When the floor's median edit takes 20 ms, the hottest object cannot take its 23 writes a second.

## The run on 999 machines

`a5dcf18`, once. All 1,000 machines started, in 12 minutes. The script had been rehearsed on 50 and 100,
with start times fixed in advance, and allowed half a minute for the programs to reach the machines.
That took over a minute and a half.

- Every part of the floor began after its start time. Each still filled its caches, for up to three
  minutes, before it gave up. So there is no floor.
- Strake's clients filled theirs through the same jammed tunnels, and 491 parts were ready in time. They
  did 1,959 edits a second with a p99 of 22 s, while the others went on filling. Round trips,
  measured later under a like load, were 50-130 ms. Their audits found all 97,335 edits.
- The server held 2,100 sessions in the second run, and committed 2,300 edits a second. Its power was
  cut as that load ended, and a new connection committed 2.4 s after the restart began. Then 40
  machines were killed and 40 cut off, under the recorders and the audits alone. Only 36 parts had
  finished their audits when the machines had to be returned.
- The history, 46,734 attempts from 94 machines, passed with 60 ms allowed between clocks that were
  each known to 21 ms. Uncorrected, they were up to 92 ms apart, and it passed with 130 ms.

The first check of that history did report missed watch events. The clock probe had taken late replies
for new ones, and so had moved some machines' histories by seconds.

## What we changed afterwards

`--start-at` made one guess how long 2,000 processes take to fill their caches, and a part that was late
found out only afterwards. That spoilt the large run and parts of several small ones. The parts now
meet at a barrier (`6a48d1d`). Each process also read all the assemblies' ids for itself, about 10 MB,
which is more than its cache holds. One process on each machine now does (`e2f36b7`), and 100 processes
take 1.0-1.2 GB in place of 1.6.

Two smaller lessons: 200 processes need 9 GB, and a server's host can be judged in seconds by the time
that is stolen from threads that sleep and wake. Threads that spin show almost none.
