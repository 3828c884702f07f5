# The archive across a failover

**Problem.** Each primary ran the single server's archiver ([60](60-hosting-a-member.md)). A frozen one kept the lock, so its successor archived nothing (CC8). And a commit waited for two
rounds of forces: the tail beside the logs, and then `.end`. The simulator had no cluster with an archive.

[Entry 34](34-the-cluster-meets-one-servers-rules.md#the-archives-gate) gave each reign files of its own, and a reader that follows chain values back. It was written before the archive had
a [tail](53-the-archive-takes-groups.md), which already keeps undecided groups out of the files. Only the chosen options were built.

## Fencing

| Option | Verdict |
|---|---|
| Files and an end for each reign | The restore, `verify`, the survey for gaps and the checks for an old disk would each have to merge reigns. So would whoever prunes old files, and a dissolved cluster's single server |
| Break the lock, and check before each write | A process can freeze between the check and the write. One that froze while it read the newest file would wake and cut that file short |
| **Take away the names, and replace the open files** | Chosen. The folder keeps a single server's layout |

A reign opens `.reign-N/../NAME`. Once its successor has removed `.reign-N`, the kernel refuses it every name, in the same call that would have used it. What it has open already is the end, the tail and the
newest file. If their lock is still held after 0.1 s, the successor puts copies in their place: at most 272 MiB, unless one commit made the file larger.

## One round

| Option | Verdict |
|---|---|
| Force `.end` beside the tail | It would then speak of commits that are cut, and it is the proof of an old disk |
| Force it late, and hold every member's log until then | A successor would first cut confirmed commits from the tail, and then write them again. A crash between leaves the archive short, with no problem reported |
| **Force it late, and let the tail count** | Chosen. A successor keeps the tail up to the last commit that its own epochs made |

So a restore may take one group that never became durable, as entry 34 allowed. Nobody has been told that it aborted, unless the archive was reported to be behind. If all three disks
are lost *and* the last second of both the tail and the file is damaged, the restore ends early and cannot tell.

## What the simulator found

Seed 25: the archive's disk stalled before its very first write, and the log was let go meanwhile. The archive then began at commit 6, and counted no gap. It now does. A single server had that fault too.

## Left

- On NFS a client may go on resolving a removed folder from its cache for a while. None of this was run there.
- A successor reads the newest file before it serves, for 0.8 s at most. That lengthens a switchover.
