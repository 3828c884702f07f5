# 147. One admission control

## The problem

Ten mechanisms in five folders decided who waits in an overload, and nothing told an operator which had acted. The targets were that waits are normal within 10 s of a 3 s pause at peak,
that throughput stays at 80% of its best at three times what is carried, and that near clients are carried beside distant ones.

## What was merged

| Mechanism | Now |
|---|---|
| The jam line, the queue of large commits, the committer's three queues, and the accounts of waiting redo | `core/admission`: one owner, one timer and one report, with no I/O. Its rules are unchanged |
| The workers' backlog | Still in the workers, outside the simulator. It acts before a message is read. It reports as `cpu` |
| The gate's line for openers | Still in the gate, and not reported |
| The write throttle | Still the store's answer to a request for room. Its waiters are in the log's line |
| The pool of frames, and the room for images | Kept: they bound memory, and order nothing |
| The pace of views at the disk, and the client's back-off | Untouched |

So it is one report, but not yet one decision.

## A window on queueing delay

The client says how long it held its last reply, so the server knows each exchange's queueing at both ends, and narrows a window of working updates when that is over 3 ms.
It is in [146-switches.patch](146-switches.patch), in place of the jam line and on top of begun work first. These are single runs of [Overload](146-which-mechanisms-pay.md#method): edits a second, and the share rerun.

| | Begun work first | With the window |
|---|---|---|
| `tangle`, forces of 0.35 ms | 2,165; 2.8% | 2,216; 3.4% |
| `tangle`, 5 ms | 2,265; 6.5% | 2,121; 6.6% |
| `keys`, 0.35 ms | 2,550; 9.7% | 2,758; 3.3% |
| `keys`, 5 ms | 2,380; 12% | 2,556; 4.5% |
| `keys`, in Heavy below | 4,019; 2.9% | 4,607; 2.7%. The host took 0.9 and 3.6 CPUs |

**It was not taken,** on the first four rows: it gained 8% in `keys` and nothing in `tangle`, and it needs a field in every message and suffers from jitter. The results below, which came later, argue for it.
It measures delay wherever that arises, where each present mechanism sees only its own queue. Try it next.

## The targets, on two cores

At "Have a paused certifier await a file's reader", with 2 cores for the server, 5 for 500 clients, and forces of 0.35 ms. One run each, and no answer was wrong.

| | `yard` | `share` | `spatial` | `tangle` | `keys` | `roam` |
|---|---|---|---|---|---|---|
| A quarter of peak, paused for 3 s: seconds until the backlog was gone | 1 | 3 | 4 | 7 | 10 | 12 |
| A tenth of the views: edits a second near capacity | 8,840 | 4,060 | 3,363 | 2,388 | 2,319 | 2,805 |
| At three times that load | 8,012 | 5,310 | 3,204 | 2,571 | 2,586 | 3,051 |
| The most memory in either, of 2,048 MiB | 1,655 | 2,034 | 1,686 | 1,609 | 1,790 | 1,721 |
| A tenth of the clients 30 ms away: the others' edit p99, ms | 3.3 | 17 | 134\* | 47\*\* | 19\* | Not run |

\* At a fifth of peak, where the others are at a quarter. \*\* An earlier build, with a tenth of the views.

`yardstick` counts later seconds with a p99 over 20 ms too. By that, `spatial` took 9 s, `keys` 12, and `tangle` had one in its last second.

**Near clients cannot be carried at 20 ms where they share objects with distant ones.** A writer owes a reader its grace, which is 30 ms and a round trip. In `spatial` and `tangle`, over 1% of edits seem to meet such a reader.
With all of its edits and a tenth of its views, `keys` had 235-361 ms at 0.3 of peak. A split of the busy leaf must wait for each commit there that waits.

## What two cores hid

Heavy is 1,000 clients and 10 million objects, with 4 cores and 4 GiB for the server, 10 cores for the clients, a tenth of the views, and `--load 1.2`. It was run last, and should have been first.

| Edits a second; rerun | `keys` | `tangle` | `tangle`, 6 million objects at 1.5 |
|---|---|---|---|
| After the cheaper locks, without the gate's line | 4,019; 2.9% | 2,857; 3.4%, on a disturbed host | |
| At "Have a paused certifier await a file's reader" | **1,305, and falling**; 18% | 3,901; **24%** | 2,704; 31% |
| That, with the gate's line restored | **1,729**; 13% | | 3,374; 33% |

Between the first two rows came a new scheduler, live pages and retained objects, which made workers cheaper.

- In `tangle` the status showed 25 ms of waiting for the core, 1 ms for a worker, no backlog, and 800 open updates. Workers had time to spare, so they admitted everybody. That is the case for which the gate had its line.
  With it, about 250 were open and a commit's waits for locks fell from 100 ms to 12. The reruns did not fall, and their cause was not found.
  A profile had the core busy for little over half of the time, while messages waited 40 ms for it on average. So the hand-over between its visitors is a suspect. The host took 1 to 2 CPUs in the runs of the last column.
- In `keys` the core took a quarter of a CPU, and 28% of all samples were in `apply_redo`, rebuilding pages for readers. That is the store's, and no rule of admission mends it. It has since been [fixed](135-live-pages.md#a-collapse), and `keys` then did all of its 4,800 edits a second.

**So the target for overload was not met in Heavy** at these commits. A cluster was not run.
