# The promises under real faults

Every promise of the docs was listed, and checked against what real clients sent and got back while
machines failed under load. No check found a breach of P1-P6.

| | `d417dac` | `8e6b78c` | `d33f3a6` | `7556651` | `ccc44e6` |
|---|---|---|---|---|---|
| Server power cuts; in a checkpoint; in recovery | 78; 25; 27 | 64; 23; 13 | 68; 21; 26 | 88; 27; 26 | 78; 27; 27 |
| Partitions; pauses; client machines killed | 5; 3; 2 | 5; 3; 2 | 8; 6; 4 | 8; 6; 4 | 8; 6; 4 |
| Commits checked, on separate machines | 28,156 | 14,439 | 16,458 | 13,875 | 14,505 |
| Allowance between clocks | 50 ms | 50 ms | 2 ms | 2 ms | 2 ms |
| A lost client's session or claim ended within | 8.6 s | 8.5 s | 8.6 s | 9.4 s | 9.2 s |
| Faults dealt to processes on one machine | 520 | 585 | | | |

Every time the server refused an empty disk and stopped on an old one. The simulator ran 100,000
fresh seeds before the first two, and 10,000 more on `8e6b78c`. Each of the five decoders also had a
minute under libFuzzer, with no finding.

The last three columns each add up two servers, with 16 MiB and 256 MiB of memory. Each had 20
recording processes on five machines, and `strake-bench` on a sixth.

| Promise | What was recorded on `ccc44e6` |
|---|---|
| P1-P3, P6, watches, shared snapshots | 73,743 attempts and 2.8 million reads passed the checker. The benchmark saw no wrong answer, and its audits found all 188,995 acknowledged edits |
| P4 | Ten clients each held a claim and an uncommitted write, and were cut off both ways or one way, frozen or powered off. A writer got past each claim after 6.4-9.2 s, and found none of the writes. The eight that returned were refused their commits. Two undisturbed holders kept their claims and committed |
| P5 | Every transaction id was asked about after the last cut, and no answer had changed. The ten lost writes were all "aborted" |
| S5 | Exit 15 on an empty disk. Exit 19 on an old copy as soon as the clients reached it, and again at the next start |
| Clients return unaided | Wherever it was timed, 150 new commits followed `ready` within 1.0 s |

On `7556651` the 256 MiB server's benchmark ended with 11% of its edits unfinished or failed: its run ended 15 s
after the last of 43 cuts in 80 s, with a backlog still queued in its clients. On `ccc44e6` it had
55 s to catch up, and every edit was done.

**What the first check did find.** On a 2 Mbit/s link a 3 MB read ended its own session. A restart
served a disk that was already known to be old. The checker accepted a dirty read of a write that
later committed. All three are fixed.

**Limits of the evidence.** The machines' clocks were up to 81 ms apart. The first two checks allowed
for that. In the later ones each machine probed the server's clock every 2 s, and its history was
moved along a line fitted to the quickest probes, which leaves it within 1 ms. The power cuts kept
direct writes and tore no block, so only the simulator tests lost and torn writes. The old copy met
only clients that had seen later commits. S7, backups and accounts were left to their own tests.

**Slow returns.** After 7 of 49 timed restarts, mostly following a cut during recovery, few clients
had reconnected for 5 s or more. [The crowd at the door](08-threads-of-the-server.md#the-crowd-at-the-door)
gives two causes, both since removed.

[Many machines](24-many-machines.md) has the faults dealt at peak, to 2,000 clients.

## A promise that was broken

A later check, on `5b3b821`, ran `yard` at peak from 2,000 processes on 10 machines, through 8 power
losses, 2 kills and 2 pauses of the server, a nearly full disk, and cuts, pauses and kills of client
machines. Its 235,055 recorded attempts passed the checker, and the audits found all 2.47 million
edits. But it spread 40 idle holders of claims over the heartbeat's period, and dropped only what the
server sent. Three still had their claims after 10.3 s, against P4's 10.

We had counted the lease from the cut. A heartbeat can still arrive up to its period later, and sessions
were swept twice a second. Heartbeats at a sixth of the lease and an exact sweep (`4001410`) gave 9.7 s,
but 10.0 with the retransmission times of a distant link. They now go every second (`4f26c8d`).

| Other option | Why not |
|---|---|
| A lease of 7 s | Clients would give up on a silent server sooner |
| Renew only on messages that show that the client hears | `Claim::held` trusts that every answered request renewed the lease |

The same check found, by reading, that `a94b542` dropped a forced state that another had overtaken. The
store takes that as a sign that the core has moved on, and could have expired the state that it still
served. Since `904cf61` the core gets them all.

The check was repeated on `2254b22`, with 2,000 processes on four machines, three kinds of cut, a client
machine's power loss and two of the server's. Its 23,868 attempts passed, the audits found all 584,856
edits, and the last of 120 claims was free after 9.3 s.

After the network threads changed, it was repeated on one machine (`9d91193`), with servers on 2 to 8 CPUs,
mostly overloaded. There were 44 kills of the server, 15 freezes, and 360 kills, pauses and cuts of clients, but
no power loss. All 81,430 attempts passed, the audits found all 2.2 million edits, and claims were free in 7.3 s.
In the hardest run 411 hot edits ended in an error. The first came during a freeze of 12 s; probably
they had used up their 30 s of reruns in the hot object's queue.
