# The old yard

**Question.** Each outage of full size and old age was mended alone. Does a database that has all of that age at once go through a failover, a restart, crowds and upkeep with no failed save?

`bench/scripts/old_yard` builds one. `Cluster.old_yard.every_step` runs it at a two-thousandth, and judges only counts. It has been shaken only once, which took over five minutes.

## At a tenth

7.5 million pages, 10 million more that had had owners, 870 archive files, and the full 2,000 accounts, rights and check-outs. Each member had `--memory 1GiB`, with its folder in memory.
All three members and all clients shared two CPUs, on a machine that was busy with other work. It is one run, so the times are only upper bounds. **The full size has not been run.**

| Step | Outcome | Longest edit | Limit |
|---|---|---|---|
| Kill the primary | Back in sync after 0.8 s | 0.98 s | 1.5 s |
| Pause a standby for 5 s | In sync 0.2 s later | 0.20 s | 1.5 s |
| Kill and start all three | Served after 2.5 s, and archived 0.02 s later | | |
| 60 new scans | 0.1 s | 0.050 s | 0.1 s |
| 1,000 resuming watches | 27 s | **0.219 s** | 0.1 s |
| 80 changes of rights | | 0.024 s | 0.1 s |
| `ls` | 3.1 s | 0.014 s | 0.1 s |
| Backup, and restore with the archive | 160 s and 5.4 s | 0.027 s | 0.1 s |
| Copy to an empty member | 21 s | 0.29 s | 1.5 s |

No save failed, and the count of 29,184 edits was exact. The greatest peak of memory was 0.99 GiB, while the yard was being built.

The watches missed their limit. A thousand Python threads shared the server's two CPUs, so this run cannot say whether the server was at fault.

## Choices

- The pages come from a dump, since `load` is the fastest way in. Each has one object of 8 bytes, so disks and caches are not strained.
- The archive's files come from backups that are killed at their first write. Each begins a file, and none lets the older ones go. They are small, but each has all the extents and accounts.
- The editor is a process of its own. As a thread it would time the script's interpreter.
- Overload is not a step, since `yardstick` and `failover` have the load for that.
