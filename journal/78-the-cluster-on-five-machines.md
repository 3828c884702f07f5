# The cluster on five machines

**Question.** On one machine the members share a page cache, a clock and a loopback link with no limit. So it cannot show whether the cluster keeps every
acknowledged commit through power cuts that drop unsynced writes, of one member or of all; whether it minds clocks that disagree; or whether a full link deposes
a healthy primary. Nor can it show what a commit costs beside a single server's (T18), or how fast an empty member copies (T20). Three servers and two machines for
clients are the fewest that can.

**Setting.** Five virtual machines of 8 cores. Their traffic goes through tunnels that use those cores, with a round trip of 1.8 to 2.0 ms, and speeds vary much between runs.
`yard` ran on 10 million objects with 1,000 clients at half of peak, which is each client's usual rate. The disks were too small for more. Beside it, on each client machine, two
writers raised a counter and three readers with caches checked that they never saw less than had been acknowledged. Two figures in a cell are the two client machines'.

## Faults

With 69910bd. Each is a single event.

| Fault | Longest gap between commits, ms | Edit p99 is back to its level after |
|---|---|---|
| The primary loses power, in silence | 992, 994 | 2 s |
| The primary loses power, and its machine answers with resets | 954, 954 | 1 s |
| A standby loses power, twice | 223, 230; 216, 214 | 1 s |
| Two switchovers | Under 150 | 2 s; it reached 222 and 285 ms |
| All three lose power for 3 s, three times | 6,380 to 6,718 | 5 to 10 s more |
| With clocks an hour fast, right and an hour slow, and one client's 10 minutes slow: the primary is cut off from the others, but not from clients | 957, 962 | 3 s to reach 90 ms, and 15 s in all |
| Likewise: the primary loses power | 1,028, 973 | 4 s |
| Likewise: all three lose power for 2 s | 5,412, 5,392 | 5 s |

**Nothing was lost.** Three runs acknowledged 813,749 edits and 40,450 increments. The audits found them all, and no read was stale. The clocks were only stepped, under load.
None ran at a wrong *rate*, which is what leases depend on.

| Went wrong | Cause | Now |
|---|---|---|
| Three long views failed in the power cuts of all three | The same member took over each time, and only a change of address renewed a view's time | Any new session with a member does |
| With each server's link cut to 100 Mbit/s for 20 s, the primary was deposed twice. At 400 it was not | Heartbeats queued behind the log | With their own connection (9abf288), no takeover in 26 s at 100 Mbit/s, at a quarter of peak. Two transactions ran out of time |
| After either, some clients' backlog had not drained when the run ended, 28 and 8 s later | The log says that they waited for locks. A backlog seems to pass what the hot page can take | Open |
| A standby with no fault was dropped as "far slower" 13 times with no limit on the link, mostly within 2 s of its return | Probably its cold cache | Open. It costs no commit, but leaves two in sync for 1 to 13 s |

## T18 and T20

Edit p50 / p99 in ms, over 10 s each, as the worse of the two client machines. The systems did not take turns, but for two runs of the floor and the single server.

| | Runs |
|---|---|
| A single server | 4.7 / 12.9, 4.9 / 14.4, 4.7 / 29.9 |
| The floor of three | 6.7 / 19.4, 8.1 / 23.6 |
| The cluster, 9abf288 | 8.0 / 25.2, 12.9 / 31.5, 8.1 / 24.1 |
| The cluster, 69910bd, in its first minute | 34.6 / 128, 37.8 / 126, 16.8 / 71 |

**T18 is missed.** It allows about 4 ms over a single server's p99, and the medians differ by 11. The floor misses it too, by 3, so much of that is these tunnels. The slow first minute was not explained.
Views were as slow, and all three stores had just been opened. Headroom was not measured.

An empty member joined at a quarter of peak, once. It had 3.76 GB of pages in sync after 25.9 s, which is 145 MB/s against **T20**'s 200. These links carry 175 at best.
Edit p99 stayed at 12 to 20 ms in most seconds, as before it, and its worst second was 56, as before it too.
