# Catching up beside the log

All local figures are from one busy 32-core machine, built with -O1, with the three members on one disk, under `yard` on a million objects.

## Copies that were not needed

On separate machines with 8 GB disks, a returning member was three times sent a whole copy. Reading found three ways to that. Those runs
cannot say which happened. After the cures, 33 failovers on separate machines caused no copy, but neither had 25 just before them.

| Way | Cure |
|---|---|
| A store that was short of room dropped all the log that it held for others. On a small disk under load it stays short for good | Held log may take half of the room that nothing else needs, and gives way, oldest first, to a commit that waits |
| A store that was opened again removed its held log as strays. Every deposed primary is opened again | A member's store keeps the files that lead up to its checkpoint |
| Others held log from where a member said that it was durable. After a power cut it knows less, and may ask for the segment before | It reports the end that it has recorded. No test has shown a copy without this |

The first cure also let a copy's pause of checkpoints last until the disk was all but full. It now ends with half a tail of room left.

## The pace

Old log and copies went as fast as a window of 16 MiB allowed. On links of 60 to 100 MB/s, commits then waited 150 to 1,000 ms.

| Option | Why not, or why |
|---|---|
| A fixed rate | Wrong for every link but one. Not built |
| A smaller window | It cannot promise to outrun the log. Not built |
| The kernel's pacing | Heartbeats would wait behind the window. Not built |
| A rate that falls when round trips to members in sync grow, as LEDBAT's does | Built. The heartbeats measure that already |

An empty member's copy of about 430 MB, at a tenth of peak, one run each. Edit p99 was 5 to 6 ms before it.

| Link, shared by all | Paced | Until it has recovered | Edit p99, by the second |
|---|---|---|---|
| 100 MB/s | No | 5.0 s | 19 to 46 ms |
| 100 MB/s | Yes | 5.5 s | 15 to 22 ms |
| Loopback | Yes | 2.3 s | 5 to 14 ms |

So the link sets a copy's speed on the separate machines: over loopback it is about 200 MB/s even with the recovery and the pace's slow start
counted. The gain here is modest, and p99 still more than doubles. This link only queues, though, and never drops a packet.

The first version kept the *allowed* rate above the log's. But a sender also waits for its disk, and on separate machines a member then
gained little or nothing on the log. It is now what was *sent* that must stay above it.

## A standby's forces

A standby forced one group at a time unless three waited, and then paid another force to move the loose end. The primary forces back to
back, so a standby with an equal disk is always fully used, and its queue wanders. It now forces all that waits, and moves the loose end
4 MiB ahead, so that a commit waits for two of its forces at most.

**No gain was measured.** In two alternating runs at a quarter of peak, edit p50 was 1.4 and 1.9 ms before, and 2.3 and 1.7 after, and p99
was noise. A force took 0.3 to 0.6 ms there, too little for a queue. It stays because it is the simpler rule and bounds the wait. In those
runs a commit's wait for the log was about three of the primary's forces. That includes waiting for the force ahead, the slowest of
three disks, and five passes between threads.

The first version did not round the loose end to a block. About one seed in twenty failed.
