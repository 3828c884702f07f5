# 217. The promises again, after the changes to locks, caches and the log

A model that wrote none of the code ran the real programs under faults, as in [entry 168](168-the-faster-server-under-faults.md). **They lost no commit, gave no wrong read, and neither crashed nor hung.**
Fresh seeds found [one wrong answer about revisions](#what-the-seeds-found), which is still in the product.

Nine runs of the soak, most trials of a stored cache and the seeds used "Test the trail's bound on a full disk, and drop two probes". The rest used "Record where the time goes with five profiles carried".
All were built at `-O1`, and most had four busy CPUs.

## The soak

Up to 16 client processes record what they send and get. The server's final verdicts give each key's history, and every attempt must have read one state of it, no older than anything known when it began.
New this time were crews that keep to a few shared pages, caches of 0 to 64 MB, readers on standbys, tools that restart from a stored cache, followers of the trail, and clients behind 7 ms and 50 Mbit/s.

| | One server | Three |
|---|---|---|
| Runs, and those with an archive | 4, 2 | 8, 6 |
| Faults: kills, pauses, partitions, resets, power cuts, and slow, full or failing disks. In a cluster also old and empty ones | 232 | 419 |
| Commits; attempts that failed | 68,303; 13,799 | 77,477; 3,785 |
| Views; those known to have sent no message | 474,556; 13,006 | 662,252; 192,647 |
| Views that preferred a standby | 16,107 | 87,358 |
| Reads and writes of counters that show an outlived lease | 663,498 | 2,751,319 |
| Updates of unknown outcome, settled afterwards | 87 | 258 |
| Starts from a stored cache | 491 | 1,068 |
| Entries of the trail compared, between followers and members | 165,805 | 787,027 |
| Restores audited | 40 | 81 |
| Anomalies | 0 | 0 |

One run of each kind had servers built with ThreadSanitizer, which reported nothing. In one, a member came back 40 to 70 MB behind 18 times. Each time it caught up from the other standby,
and we then disturbed one of the three. One run had hundreds of threads on 12 contested objects, with 4,563 overrulings and 4,800 deadlocks.

**Controls.** The checker caught all 17 kinds of anomaly that we put in a record. With a library that ignored one notice in fifty, it reported 529 in ten seconds.

## Other trials

| Trial | Result |
|---|---|
| A stored cache against a connection with none, after writes, kills, switchovers, restores, old disks, `grant` and `ungrant`, and damaged, cut or swapped files. Sometimes two tools shared the file | 1,065 readings, all alike. A write between the two readings was caught |
| P4: a client with a claim and a lock is killed, paused or cut off | Free after 0.53, 8.0 and 8.0 s at most. Its commit was then refused |
| `tangle` and `spatial` at three times what a server on one CPU could carry, so that the window held updates back. Each had two kills and two pauses | 28,115 edits, and no wrong answer |

## What the seeds found

Of 6,360 seeds from 7,000,000, in the four modes, three failed alike: 7002016, 7004606 with `--cluster`, and 7002330 with `--cluster --archive`.
A drop of a revision got `NotFound`, and a later list still had that revision.

"List revisions as of the visible commit" had moved the list back to the visible state, but orders were still judged by the store's newest. So a refusal could tell of a commit that was not yet visible.
By the same code, a name could be refused as taken while no list showed it. The soak could not see this, since each of its revisions has one owner.
Nothing is lost, since the earlier order is durable by then, and the lists agree as soon as it is visible.

The fix is in: each such commit waits until the one before is visible. Its test fails without it. Two of the fixed seeds, 522 and 830, failed in the same way.

## What looked wrong

A cluster once took 13 s to be whole after a standby was cut off, though that was in sync again after 4 s. Its logs do not say why, and 24 more rounds of such faults took 4.9 s at most.
Entry 168 has a similar case. With ThreadSanitizer the longest was 16 s.

## Not tested

- The fix, on the real programs.
- Whether replies to the distant clients were in fact compressed, and whether any overruling was of a commit stuck behind a silent client. The conditions were there, but we counted neither.
- The release's own build, AddressSanitizer, a sanitizer in clients, Windows, more than 300 clients, locks that escalate, and separate machines.
- The bounds on waits in the table "Who waits for whom".

The programs are not kept in the project.
