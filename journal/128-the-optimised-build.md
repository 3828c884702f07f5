# 128. The optimised build

**The problem.** The server's profile is flat, and most of it is cold code. A trial on 0.4.0 saved about 10% with link-time and profile-guided optimisation. That needs a training run between two builds, which CMake alone cannot do.

**The design.** `scripts/build-release DIR` builds with counters, runs `yard`, `roam` and `keys` for 10 s each on a million objects, and builds again. It takes 4 to 4.5 minutes on 32 cores, where a plain build takes under 2.

| Choice | Why |
|---|---|
| The flags apply to `src/` only | The benchmark's own checks are part of "client CPU". Optimising them, or inlining the library into them, would show a gain that no user gets |
| `-fprofile-partial-training` | Training runs no backup, recovery or cluster. Without it, GCC compiles those for size. The other way was not timed |
| No profile in the repository | It goes stale with every change |
| jemalloc stays a shared library | The trial linked it in. A package should take its fixes from the system. The cost was not measured |
| The benchmark's processes call `__gcov_dump()` | They end with `_exit()`, which would drop the client library's counts |
| No compiler cache | **The first try failed.** ccache rewrites paths, and GCC then rejected the counts with "source locations have changed" |

## What it gains by itself

Server and client CPU in µs a transaction, at 99f68091, at full size and at peak, in three alternating pairs. Neither profile is in the training. † marks a run in which the host withheld more than one CPU, which it did in seven of the twelve.

| | Plain, server | Optimised, server | Plain, client | Optimised, client |
|---|---|---|---|---|
| `spatial` | 160†, 174†, 162† | 147, 145†, 134 | 393†, 420†, 329† | 378, 289†, 345 |
| `tangle` | 204†, 205†, 215 | 195†, 197, 180 | 420†, 419†, 431 | 393†, 440, 407 |

The medians fall by 10% and 5% in the server. The plain runs were the more disturbed, so that may overstate the gain. One quiet pair of `tangle` at 0.6 of peak, before any other speed work, gave 234 and 224 µs, and 389 and 385 in the client.
That is less than the trial's 10%, which was on a Xeon whose caches other work shared. The training's size and GCC's threshold for hot code have not been varied.
