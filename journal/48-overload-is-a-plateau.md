# Overload is a plateau

**Problem.** Messages that open an update gave way only at the core. When the workers were what was full, each exchange of an update stood in the kernel's one line
of ready sockets. So locks were held for several passes through it, holders were overruled, and their reruns added to the load.

**Decision.** A worker is *crowded* when two looks running have left news behind, or eight tasks wait in its second line. A fetch that begins a transaction then goes to that line,
which gets what time is left, and a fifth at least. Reruns do not, and a callback lets a connection's waiting message go ahead, since the answer is behind it.
No limit on open transactions is needed, so there is none to tune.

The rule for large fetches was backwards too. Only fetches of over 32 pages gave way, and a client sends so many only as parts: a scattered edit, which holds locks.
Now those with over 16 whole pages that the client lacks do. That was not timed alone.

| `tangle` at half of peak on four cores | Done a second | Reruns an edit | Overrulings | Commits' wait for locks, s |
|---|---|---|---|---|
| Before entries 45 to 49 | 13,353 | 0.57 | 5,256 | 1,265 |
| All but this | 12,704 | 0.50 | 5,050 | 644 |
| With it | 14,392 | 0.036 | 1,265 | 81 |

On two cores, `tangle` kept up with 8,500 transactions a second. Offered three times that, it did 10,258, with 0.012 reruns an edit.
At a third of peak on six cores, a freeze of 3 s was worked off at twice the offered rate, and waits were normal between 2 and 4 s after it.
The method is in [entry 45](45-a-rerun-wins.md), with mock forces of 0.3 ms. No test covers the workers' order, since only timing shows it.
