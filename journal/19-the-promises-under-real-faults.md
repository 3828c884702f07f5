# The promises under real faults

Every promise of the docs was listed, and checked against what real clients sent and got back while
machines failed under load. Neither check found a breach of P1-P6.

| | `d417dac` | `8e6b78c` |
|---|---|---|
| Server power cuts; in a checkpoint; in recovery | 78; 25; 27 | 64; 23; 13 |
| Partitions; pauses; client machines killed | 5; 3; 2 | 5; 3; 2 |
| Commits checked, on separate machines | 28,156 | 14,439 |
| A lost client's session ended within | 8.6 s | 8.5 s |
| Faults dealt to processes on one machine | 520 | 585 |

Both times the server refused an empty disk and stopped on an old one. The simulator ran 100,000
fresh seeds before these, and 10,000 more on `8e6b78c`. Each of the five decoders also had a minute
under libFuzzer, with no finding.

**What the first check did find.** On a 2 Mbit/s link a 3 MB read ended its own session. A restart
served a disk that was already known to be old. The checker accepted a dirty read of a write that
later committed. All three are fixed.

**Limits of the evidence.** The machines' clocks were 6-40 ms apart, so real-time order between them
was checked with an allowance of 50 ms; smaller allowances report breaches that the measured skew
explains. The power cuts kept direct writes and tore no block, so only the simulator tests lost and
torn writes.

**Slow returns.** After 7 of 49 timed restarts, mostly following a cut during recovery, few clients
had reconnected for 5 s or more. [The crowd at the door](08-threads-of-the-server.md#the-crowd-at-the-door)
gives two causes, both since removed.
