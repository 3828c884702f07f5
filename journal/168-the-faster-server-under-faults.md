# 168. The faster server under faults

The simulator runs no real threads, sockets or TLS. So a model that wrote none of the code tried to break the real programs, just after they got live pages,
narrow copies, cheap locks, the log's pipeline, the roster and GnuTLS. It had half an hour and three busy CPUs. **It found no lost commit, wrong read, crash or hang.**

Most servers were development builds from shortly before or after "Let a notice point at its redo, and post a large group's in parallel", and some had unfinished changes.
Two runs of the first load used exactly that commit.

| Load | Promises | Runs | Faults | Checked | Wrong |
|---|---|---|---|---|---|
| Corners of narrow copies | P1 to P3, P6, P7 | 9 on one server, 4 on a cluster | 78 kills, stops and pauses of servers and clients | 56,359 updates and 2.4 million views, of which at least 193,000 asked the server nothing. About 18,000 callbacks | 0 |
| `strake-bench run`: yard, storm, stall, morning, share, roam, spatial, keys and tangle | P1 to P3 | 9 on one server, 1 on a cluster | 37 kills, stops and pauses of servers | 21,010 edits, every answer, and the audits | 0 |
| The cluster's soak, once with an archive | P1 to P3, P5 to P7 | 2 | 111, among them partitions, power cuts, and slow, full, failing, old and empty disks | 21,038 commits, 51,261 views, verdicts and restores | 0 |

The first two loads ran with `--memory 64MiB`.

## The corners

The program is not kept in the project. Eight client processes share 1,536 small objects, so that each page has objects of all eight. An object's version decides whether it exists, its size
(24 bytes to 20 KB), its keys in an index, and whether it has a neighbour that was created with it. So an absence can be checked too.

Updates write, patch, add, erase, revive, bind and roll back. Views read, prefetch, look up, and scan files and keys. In four runs one client also saved up to 17 MB at once and dropped files,
while another held views for many seconds. Two runs had the library of `scripts/shake` preloaded.

Every read had to be as new as the last commit acknowledged before it began. One transaction's reads had to fit one commit number, and no version could be acknowledged twice.
As a control, acknowledgements that never happened were put in the record, and the program reported stale reads at once.

The first mix was a poor test: only 374 of 98,016 views were served without the server, because the clients strayed too often to retain anything. With settled clients up to a fifth were.

## What looked wrong

`roam` at 64 MiB fell ten seconds behind and gave up work, while at 1 GiB its edit p99 was 92 ms. That is no regression: at 64 MiB the server spent 1,096 µs on a transaction, and a build from before
the speed work 1,094 and 1,099. `tangle` and `yard --uniform` fell behind too, and were not compared.

The soak with an archive once took 33 s to be whole, after a failing disk, a paused etcd and a blocked port at once. The other soak's longest was 8 s. The cause was not found, since a run that passes keeps no logs.

## Not tested

- `faults_test`, which there was no CPU to build. Nothing here timed P4, or cut a single server's power.
- More than 60 clients, or more than three CPUs for server and clients together. So the roster and the helpers of indexing had little true parallelism.
- A sanitizer. The server overrides `MALLOC_CONF`, so freed memory was not poisoned, and a page read just after its epoch could have gone unseen.
- TLS's key updates, which come only after 2^23 records.
