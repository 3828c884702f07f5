# A backlog waits outside

**Problem.** `spatial` completed 51-68% of peak on five cores, and at 0.6 of peak it did not recover from its start either. A trace of the core at 0.6 showed why.
Three objects, the root and two nodes below it, are read by most edits and written 20 times a second at peak. While such a writer waited, the workers were idle, so
[entry 48](48-overload-is-a-plateau.md) let every client in. With 400 to 2,000 updates open, each of those writes overruled or failed hundreds. The core was 84% busy, and single calls took up to 100 ms.

| Option | Result |
|---|---|
| Let the readers that a writer releases go a few at a time, keeping their places | Worse. The next writer queued behind all 1,900 of them, for 3.7 s. The machine was very busy then |
| A waiting reader first gives up its other locks | No clear gain: 3,700 edits a second without, 3,600 to 4,100 with. It is in 7585ae31 |
| Callbacks in bursts of 200, not 24 | No quicker start |
| A fixed limit on open updates | Not built. It would throttle clients that work for 10 ms, or are 8 ms away |
| **A line for jammed pages** | Kept |

**Decision.** Only stalled updates are counted, so neither thinkers nor a queue of writers close the door, and only updates that ask for the jammed page wait at it.
It is a new wait, in overload, and the promises say so. Three smaller causes went with it:

- A certifier of the root and its child held back, at the child, readers that it awaited at the root. They now pass.
- After 0.7 s in a backlog, a first reply carries 110 KB of redo, by estimate. All but 64 KiB of it waited behind every view that had yet to begin, while its update held the root. Fresh work now has its own line in each worker.
- A waiting update pinged to keep its read lease, and the answers used up notices with no redo. One that has given up retaining no longer does. That was not timed alone.

Single runs at peak over seconds 10 to 14, by the switches of 7585ae31 and 4b563fa2, on 32 cores with the server on 8. The host withheld from 1 to 128 s of CPU in a run, so trust the counts more than the rates.

| | Done a second | Overrulings a second |
|---|---|---|
| No line | 23,156 | 112-1,007 |
| The line, and awaited readers pass | 30,649, 34,941 | 0-22 |
| The line, and they do not | 20,858 | 46-193 |
| All of entries 68 to 70 | 30,532 | 1-5 |
| That, with the backlog in the workers' old line | 25,244 | 0, but 362 against 160 in the second second |
| That, with a jam at 128, flowing at 64 and 8 starts a turn | 31,046 | 0-12, but over 1,200 in two early seconds |

## Where it stands

459eb793, three runs of `bench/scripts/yardstick`. No older version took turns with it: [entry 44](44-six-kinds-of-day-again.md) has those figures. No answer was wrong.

| | Done, % | Edit p99 | View p99 | Rerun, % | Server µs | CPU withheld by the host, s |
|---|---|---|---|---|---|---|
| Peak, seconds 5 to 15 | 103, 103, 83 | 4,698, 3,288, over 10,000 | The same | 3.9, 3.3, 3.2 | 178, 176, 189 | 111, 34, 282 for both rows |
| 0.7 of peak, seconds 14 to 20 | 100 | 86, 5.0, 256 | 62, 2.5, 155 | 2.3, 0.6, 4.6 | 208, 171, 194 | |

**The peak is not carried.** The cold start leaves about 2 s of work behind, and 3% to spare would take a minute to work that off. Late in a run, commits wait 3 ms for locks,
and the workers use only 4.5 to 5.5 cores while some clients stay seconds behind. That was not traced. A worker's backlog being invisible to idle workers is the first suspect.

T11, in single runs of `spatial` on two cores of a busy machine, with 600 clients and mock forces: 6,700 a second were done of 6,800 offered, and 6,570 of 20,400. Memory and recovery were not measured.
