# Stalls stay small

Five ways in which a cluster or an archive made a short stall long: QG2 and QS1 to QS4.

## QG2: the survey

Once a second the archiver listed and checked every file, between a commit's write and its acknowledgement. The survey now
has a thread, rests ten times as long as it took, and tells the gate itself. It still runs in line at a single server's start, after a
failure and after a gap. No commit is being held then, and health could be untrue without it. A backup waits for a survey that began after it.

The survey can now meet a file that the writer has just begun, and took that for a stranger's. Throwing such surveys away would starve them on a slow
mount, so the survey waits for the write under way and asks again.

| Files | The seventh longest save in 10 s, ms: 0.4.0 | Now, on a busy disk |
|---|---|---|
| 7 | | 11 |
| 9,000 | 20 | 9 |
| 90,000 | 120 | 26 |

A commit that waits for room still asks again each millisecond. That happens only while commits are throttled, and the throttle is a rate, so most such waits end by the clock.

## QS1: the archive at a takeover

The successor copied the newest file, read all of the copy, and zero-filled a tail.

| Option | Outcome |
|---|---|
| Smaller files | At peak a file of 16 MiB would be begun three times a second, each with five forces on the commits' path |
| Do the work during the wait for the lease | That has 0.55 s, and the work takes 7 s at 110 MB/s |
| Let commits go on without the archive | A weaker promise |
| Leave the file, and begin a new one | Built |

The successor mends the file from the tail, reads only what lies past the forced point, and writes that file's size into the next header, with a flag.
The tail is read only as far as its chain goes, and a primary that leaves keeps it for the next. After a founding or any failure, the old way runs.

A frozen predecessor may still append to the file that was left. My first version let readers take whatever was sound there, since only durable groups reach a
file. The test that freezes a primary at each step showed a restore refusing the archive: its woken primary writes a commit that the successor lacks. A real one
could not, except after `force`. Readers now stop at the size in the header, so that argument is not needed.

| A file of 200 MB, at 110 MB/s; three events each | Switchover, s | Kill, s | The archive fell behind |
|---|---|---|---|
| 0.4.0 | 0.81-0.82 | 1.75 | Each time |
| Now, with QS4's change too | 0.03-0.06 | 1.16-1.20 | Never |

A kill still pays 0.15 s for a new tail. A takeover also lists the folder about four times, which would show at 90,000 files.

## QS2: dropping a standby

Where each disk stalls now and then, each member is often the last. The primary now times itself too, and keeps each member's long waits with a half-life of 2 s.
A standby is slow only if its own are over twice the other two's together. In the simulator, with a quarter of all forces stalling for 25 ms, nobody is dropped in 30 s.

## QS3: the gap between forces

The gap shrank by an eighth each quarter second, so 8 ms took 6 s to go. It now ends after half a second of calm. If the stalls come straight back,
the disk is rationed: the gap returns, and shrinks as before. That costs such a disk one more stalled quarter second. In the unit test, the gap is gone
within 0.9 s of spells of 1, 4 and 30 s.

## QS4: following at once

A store could lead once, because undoing what a primary has admitted is hard: room, promises to revisions, and limits of pages. But a switchover
drains first. If all that was admitted is durable and visible, there is nothing to undo. So the old primary ends only its service and its archiver, keeps the
successor's first message meanwhile, and answers it. It waits 40 ms at most for the log to settle, and is dropped if its service takes longer than that to end. A deposed
or sick primary still recovers.

My first plan followed at once and ended the service behind. But the old archiver's last pass could then read the successor's groups, and label them with the old epoch.

In the simulator six switchovers in a row drop nobody and reopen no store.

## On real processes

`bench/scripts/failover` with `yard` at 0.17 of peak, 2 million objects, 2 cores for the primary and 1 for each standby, and forces mocked at 0.35 ms.
One run, on a machine that was busy with builds. It is no test of T31.

| Fault | Longest gap, ms | Note |
|---|---|---|
| Switchover | 46; 161 | In the second, the old primary did not answer within 40 ms and was dropped for 0.07 s |
| The primary is killed | 995; 980 | Edit p99 was normal within 2 s, but for one second of 22 ms after the first |
| A standby loses its disk | 132 | |

With no fault, no standby was dropped and the archive never fell behind. Of the primary's samples, the member's thread had 16%, the log's threads 16% and the archive's 10%.
The first is mostly TLS and system calls for the standbys, and a seventh of the last is the check that its files are still in place.

At full size, on a quiet machine of 32 cores (ef059e16, one run, with 30 s for each profile):

| | Result |
|---|---|
| `yard` | Carried: edit p50 4.7 ms and p99 14.2, view p99 1.9, no drops. The primary used 4.0 cores and a standby 1.1 |
| `spatial` | Missed: edit p50 10.5 ms and p99 772. The primary used 5.9 cores |
| Two switchovers | Gaps of 84 and 79 ms. Waits were normal after 2.5 s |
| A frozen standby | A gap of 271 ms |
| Ten kills of the primary | Gaps of 972 to 995 ms. Waits were normal after 9.4 and 5.6 s the first two times, and after 2.3 to 3.6 s from then on |

No edit failed, and no answer was wrong. So T19's gaps hold, but its 5 s was missed twice, and T31 does not hold. Neither miss was traced. The first two
successors had never led, so cold caches are a guess. `yard`'s p50 is over twice a single server's, which is the next thing to look into.
