# An independent test of a cluster's operations

A model that wrote none of the code tried to break invitations, `force`, `dissolve`, `replace`, `vouch`, and clients and members as witnesses.
It ran 22 scenarios on real clusters, in 39 variants. Of those, 12 began on 0.4.0 and were upgraded, and 5 had no anchors.
Paused processes stood in for partitions.

## Finds

| | What happened | Seen | Outcome |
|---|---|---|---|
| RK1 | `force`, even without `--anyway`, took a leftover member's folder while its cluster's successor served at an address that the folder listed. The two never met, and a live URL read old data | 5 of 5. With an archive, the forced member then did not start | Fixed |
| RK3 | A forced cluster had grown to three, and lost power as the two old members returned. They stopped and marked its first member to start. After the `vouch` that the status advised, two databases served | 1 of 1 | Fixed |
| RK2 | A client of a forced member that the quorum had stopped barred that cluster's next cold start and its `vouch`, even once it was closed | 2 of 2 | Fixed |
| RK6 | The old members got their network back before their archive's mount. They stopped the forced member, and the archive then stopped them. Every folder was kept | 1 of 1, and 0 of 4 if the mount came first | Open |
| RK4 | A client that had saved on a folder from before `cluster init` halted the cluster until `force` | 2 of 2 | In the manual |
| RK5 | A cluster that began with a restore could not stop a copy from before that restore at a member's address. Its status named the copy | 1 of 1 | Open |
| RK7 | A killed `force` left a single server's folder, so a second `force` was refused. The folder served | 8 of 28 kills | Fixed |

## The fixes

**RK1.** `force` took "belongs to another cluster", and a closed members' port, to mean that nobody served. Refusing on the first alone would have missed a dissolved cluster's
server, and one old member's answer hid it too. So `force` probes each member's port for clients, and refuses if something has the database's key there but does not answer
as a member. It compares no generations, since a folder that has lost `member` may not know its own. A machine that is silent costs 5 s more.

**RK3.** Who stopped depended on a race, since the forced cluster wins as soon as it serves. A cluster that has formed can serve only as a quorum, so its members now count as one against
a quorum that they list. Counting them as one against any quorum was simpler, but an unrelated member at a live member's address would then never stop.

**RK2.** Members already forgot a list that a quorum had outranked, but only until they restarted. The client now drops it too. Storing outranked generations in each folder would
also cover a client that never met the quorum, but needs another kind of record.

Each has a test in `tests/cluster/replaced_generations.py` that failed without it.

**RK7.** `force` removed the member's file, opened the store, and then wrote the new file. It now replaces the file in one step, before it opens the store.
A kill at each flush showed a second gap: once the store had its new history, the anchor refused a repeat without `--anyway`. So `force` judges the folder by its cluster's history.
Both tests in `tests/cluster/killed_force.py` failed without the change. In about 55 more kills, with and without an archive, each repeat succeeded and the folder served its last value.

RK4 cannot be told from a cluster that was made of an old copy, where the halt is right.

## Why RK5 is open

A restored cluster has only what its backup had: the TLS key, and no secret that the earlier copy accepts. Anyone else with that backup can make the same cluster, and send the same words.
So the earlier copy cannot obey the one without obeying the other, and no change between the two servers alone keeps the rule that a backup stops nobody.

| Option | Why not |
|---|---|
| Obey a quorum's word with no secret | A backup and three processes could then stop any server |
| Put a secret in the backup | The same |
| Keep the secrets that clients show, and send one on | The primary would hold and pass on users' secrets. It would still stop nothing until an old URL had called |
| Let a client with an old URL ask every address, and prefer the later generation | This is sound, and would mend the reads of a URL that names a live member. It changes each connect, and was not built |

By the rule, a client with an old URL that has reached the cluster stops the copy when it calls there, and so does that machine's anchor or a shared archive. What is left is a new client with an old URL. [Entry 165](165-a-copy-from-before-a-restore.md) has since built the last two options.

## What held

- Twelve wrong ways to give an invitation were refused, and made no folder. An invitation opened no session, reached no log, and ended with its cluster.
- A revoked administrator could not read, back up, switch over or see the status. A healthy cluster's `/health` and `/metrics` named no account, label or revision.
- A whole cluster that was made from a backup alone, and its client, stopped nothing through a failover, a power cut and `dissolve`.
- `force --anyway` was refused beside the folder's own serving cluster, also for a replaced member and with `member` missing.
- A waiting client, or the archive, barred `vouch`, and the commit came back with its member. Two emptied members were not vouched for.
- A restore at a member's address was stopped or refused in 3 of 3 runs, and that machine then rejoined, was vouched for and was forced.
- `dissolve` lost nothing in 16 kills. URLs of 0.4.0 from before a cluster, and from before and after a `force`, followed the upgrade, `dissolve` and each restore that knew of them.

Not tried: `lost` and set-aside pages, an invitation's lapse, real partitions, a real network file system, and power cuts that drop unflushed writes.
