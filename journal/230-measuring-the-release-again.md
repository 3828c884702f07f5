# 230. Measuring 0.5.0

[Performance](../docs/performance.md) and [peers](../docs/peers.md) have the results. This entry has each run, and what went wrong.

## Which commit, and how long

The runs needed nearly two hours of the one quiet machine, so they began at 69f236e7, while the last fixes were still being made. Those touch the archive, founding a cluster, limited accounts' caches,
very large commits, and when a distant holder is overdue. None is on the path of these profiles' near clients.

Sixty seconds for all three systems did not fit either. Strake got 60 s, since its target asks for that, 0.4.0 got 15 s and the floor 8 s. **That was a poor choice for the tails.** Slow spells mostly began after 10 to 20 s,
so these runs cannot say whether `share`'s tail is worse than 0.4.0's. Time ran out before `roam`'s third round.

## At peak

In the order in which they ran, each row's three systems one after another. Edit p50 / p99 in ms, then server and client µs. † marks over one CPU withheld by the host.

| | 69f236e7 | Its seconds with p99 over 20 | 36d08ce0 | The floor |
|---|---|---|---|---|
| `yard` | 2.6 / 19.9; 63, 159 | 17 to 35, most | 1.9 / 3.9; 79, 174 | 0.59 / 1.1; 25, 55 |
| `share` | 3.7 / 66; 94, 254 | 7 to 26, and from 50 | 3.5 / 11; 161, 384 | 0.67 / 1.2; 27, 61 |
| `spatial` | 3.0 / 7.2; 118, 318 | 16 | 3.3 / 11; 169, 389 | 0.77 / 1.3; 52, 95 |
| `keys` | 3.9 / 10; 127, 398 | None | 4.6 / 19; 179, 469 | 0.75 / 1.3; 51, 92 |
| `tangle` | 3.0 / 7.0; 118, 273 | 0 and 4 | 87% done; 234, 377 | 0.97 / 1.7; 66, 110 |
| `roam` | 4.5 / 1,141; 162, 313 | 5 to 10, 35 to 40 | 84% done; 240, 328 | 1.1 / 2.8; 95, 139 |
| `yard` | 2.7 / 24; 62, 160 | 12, 15 to 33 | 2.0 / 19; 80, 176 | 0.66 / 1.2; 26, 60 |
| `share` | 3.9 / 37; 107, 287 | From 18, to beyond 40 | 4.3 / 19; 169, 411 | 0.75 / 1.3; 28, 68 |
| `spatial` | 3.9 / 28; 109, 301 | 16, 17, and most from 23 to beyond 44 | 4.9 / 50; 182, 424 | 0.74 / 1.3; 50, 91 |
| `keys` | 5.1 / 19.9†; 138, 426 | 12 of them | 4.5 / 18; 176, 467 | 0.74 / 1.3; 51, 90 |
| `tangle` | 3.2 / 7.2; 123, 288 | None | 81% done; 251, 395 | 0.87 / 1.5; 61, 99 |
| `roam` | 3.9 / 973; 152, 295 | 5 to 9, 35 to 39 | 82% done; 248, 333 | 1.0 / 2.7; 92, 131 |
| `yard` | 2.3 / 5.8; 64, 160 | None | 4.3 / 58†; 95, 226 | 0.85 / 2.0; 30, 68 |
| `share` | 4.3 / 26†; 109, 282 | 8 of them | 4.3 / 23†; 164, 400 | 0.75 / 1.3; 29, 67 |
| `spatial` | 3.0 / 7.0; 118, 310 | None | 3.7 / 15; 172, 394 | 0.82 / 1.4; 54, 99 |
| `keys` | 3.6 / 8.4; 122, 383 | None | 4.3 / 14; 174, 460 | 0.77 / 1.3; 52, 95 |
| `tangle` | 3.0 / 6.8; 114, 276 | None | 88% done; 231, 360 | 0.84 / 1.4; 59, 97 |

**Runs of 10 s had flattered it.** [They](171-where-the-time-goes-again.md) showed five profiles carried. Over 60 s only two are, in every run. `tangle`, which had seemed to be at the edge, was the steadiest.

## The slow spells

They hit `yard`, `share` and `spatial`. [An earlier run](171-where-the-time-goes-again.md) tied slow forces to the old versions that design checks keep. 0.4.0 seems to have them too: two of its `yard` runs slowed in their last seconds.
In one disturbed run of `share` with `--where`, the log phase was 1.7 ms at the median and 38 at p99, with half of the server's CPUs idle. The disk wrote 327 MB a second and read 54.

**A wrong guess:** that the virtual disk is slow to flush while the page file grows into blocks that it has never written. A probe with no Strake in it forced 64 KB at a time, beside a writer of 200 MB a second in pieces of 1 MB:

| The other writer | p99 of a force, in the worst 2 s |
|---|---|
| None | 0.3 ms |
| Fills 4 GB of new blocks | 0.8 ms |
| Rewrites them | 0.6 ms |

So it is not that. What the probe lacks is the higher rate, small scattered writes, reads, and a log that moves on. The next steps would be a run with `--force-ms`, and one with the log on another disk.

## Headroom

Load, and then edit / view p99, in the order run. Each profile had one server, 15 s of warm-up before its first run, and 3 s before the others. A ladder stopped at a load's first miss.

| | Runs of 30 s |
|---|---|
| `roam` | 0.75: 88 / 80. 0.6: 12 / 2.6, 13 / 2.4, 13 / 2.4 |
| `yard` | 2: 37 / 9.4. 1.5: 80 / 3.6. 1.25: 5.8 / 1.5, 5.0 / 1.4, 5.0 / 1.4 |
| `share` | 1.25: 6.7 / 3.4, 29 / 4.5 |
| `spatial` | 1.25: 8.7 / 3.2, 50 / 26 |
| `keys` | 1.25: 13 / 3.4, 11 / 3.0, 13 / 3.3 |
| `tangle` | 1.25: 8.0 / 1.8, 8.0 / 1.8, 10 / 1.9 |

`yard` carried 1.25 three times here, though it missed one run at peak. Its three runs came after two heavier ones on the same server, so its files had already grown.

## Peers, the cluster and the languages

The host withheld 12 CPUs during two of Valkey's three runs of `roam`, and 2 during the third, so they say nothing. It also spoilt the one run with faults, one of the two rounds of the cluster,
and the second runs of the baseline and the floor. There was no time to repeat them. So those have fewer than the three runs that were asked for, and the manual marks them.

A primary's third kill left a backlog for the remaining minute, with six drops of standbys. The host may explain it, but [six machines](228-six-machines-again.md) showed the like.
[The change that forces one group for each round](201-what-a-cluster-adds.md) was never timed against its parent.

The languages' benchmark is newer than 69f236e7, and was built against it.

## Not measured

[The measurement of 0.4.0](91-measuring-the-release.md#earlier-builds) has the last results of most other targets. Later ones are in [127](127-where-the-time-goes.md) for the serial stages of T29,
[171](171-where-the-time-goes-again.md) for T10, [181](181-small-cuts-in-the-store.md) for T6 and T9 at a reduced size, [192](192-silent-and-distant-clients.md) for T30 and [196](196-imports-again.md) for T32.
