# 124. The scripts of earlier faults, run on 0.5.0

This was an independent test by a model that wrote none of the release's fixes. It ran the scripts that show the faults of earlier releases, which are kept
outside the project in a folder `repro`, on the real programs. Two still showed their bug. Both are fixed.

Each run had a network namespace and an empty folder of anchors. Up to eight ran at once on two busy CPUs. A script ran once for each count below.

## Counts

| Scripts | Run | Held on 6eda7b52 | Hold on ad1b8bcc |
|---|---|---|---|
| Part 17 | 12 | 12 | 12 |
| Part 10 | 33 | 32 | 33 |
| Part 11 | 1 | 1 | 1 |
| Further modes of part 10 | 11 | 9, and one was refused at its set-up | 11 |
| Controls of part 17's folders, and of KA1, KA3, KA4, KA8, KC1 and CA4 | 17 | | 17 |
| Mornings | 11 | 7 | 7 |
| Part 12 | 10 | 9, and LD6 was not run | LD6 holds. The others were not run again |
| Part 13 | 4 | 4 | Not run again |
| Further modes of parts 12 and 13 | 8 | | 8 |
| Part 7 | 6 | 6 | Not run again |
| Part 9 | 12 | 11, and one was refused at its set-up | That one holds, and so does the other on old folders |
| Parts 1 to 4, on folders, archives, restores and accounts | 25 | | 22. Three cannot run |
| An upgrade from 0.4.0 one member at a time, in both orders | 2 | | 2 |

Parts 10, 11 and 17, the further modes of part 10 and the mornings ran once more on 64ea82bc, after the other tests' fixes, with the same results.

`behind_on_full_disk`, `archive_bad_sector` and `j4_revoked_administrator`, which speaks protocol 2, had stopped running by 0.3.0. Three others of parts 1 to 4 ran out of time
beside five more scripts, at a load average near 200, and held when each had more CPU. `assumed/late_mount` in three modes and `takeover/archive_faults` held between the two fixes.
The other 83 scripts of parts 1 to 4, part 8 and the loads were not run.

| Morning | 0.4.0 | Now |
|---|---|---|
| All three lose power, with the mount on time or late. One server with a late mount | Unaided | Unaided. A cluster now waits for the mount |
| A rehearsal, and one with the usual settings | An unhealthy trial, or the live server exits with 19 | The trial is healthy, and the live server restarts |
| A new secret for `admin` | A lasting problem | No problem |
| A dead archive | A file is removed by hand | `strake archive skip` |
| A power cut kills one machine. A standby or the primary reboots while one is down. A lone first member restarts | `vouch` | **Still `vouch`** |

## Finds

**`vouch` lost a confirmed commit** (KA8, `members/vouch_for_an_old_disk`, 5 of 5 runs). Two members were in sync, both were killed just after a commit, and the standby came back on a snapshot.
The first guess was the anchor's rest of 50 ms, but a race would not show each time. A standby's anchor takes only what it knows to be durable, and it learnt that from the next group or heartbeat,
up to 40 ms later. The project's own test waited for the anchor before the kill.

| Option | |
|---|---|
| Anchor the log's end | A successor may cut that, and the anchor would be ahead of the folder |
| Always tell the standbys once the whole log is durable | More messages for each commit of a quiet cluster. With three in sync, two disks must go back |
| Do so only with two in sync | Chosen. A whole cluster pays nothing. The cost with two was not measured |

The script then held in 13 of 13 runs. A kill can still beat the message or the anchor's write, as the limits say. The test is `OnlyStandby.SeesTheLastCommitWithoutAHeartbeat`.

**An old volume was served at another port** (KA1, `admitted/ka1_rolled_back_volume_serves --no-archive`). The script takes a new port at each start, and only the anchor of that address was asked. The limits admitted it,
but the machine knew better. A single server with no anchor at its address now answers to any other that it is `behind`. Asking them all at each start would let a snapshot that was served for a test bar the live server.
That can still happen if the live server then moves to a new address, and the way out is its old address. Members ask only their own, since those of one machine are rightly behind each other. The tests are `Machine.another_address.*`.

## What rests on the anchor alone

The scripts' machines share one folder of anchors, which could flatter them. So 17 ran again with none. Thirteen held, by the archive, a client or the members: among them QA1, QA2, QA5, QA6, QA7, NH9, KA4 and KA5.
QA3, QA4, KA6 and KA8 showed their bugs, which is what the manual's limits say of a whole machine that goes back or is lost. KA6's restore runs on the machine that served, whose anchor had 95 of the 101 commits in one run and all in the other.

## How each script was carried over

[`124-carried-over.patch`](124-carried-over.patch) is the whole difference. Apply it with `patch -p1` inside a copy of `repro`. The authors of the fixes made most of it, and this test read each line.
Changes marked * were made here, and have had no second reader.

| Script | Change | On 0.4.0 |
|---|---|---|
| All that form a cluster | `join` and `replace` take an invitation from a member's folder, or the URL where there is no `cluster invite` | Those of parts 10, 11 and 17 that were run there, eight in all, still show their bugs |
| `members/revoked_administrator_keeps_the_cluster` | The account tries `join` with its URL under both flags, and may be refused. It must then still not read, write or move the primary | Shows |
| `folders/restored_member_serves_beside_the_cluster` | The restore and its server get empty anchors, so that only the primary can stop it | Shows |
| `admitted/ka3_...` * | With `--no-archive` its first restore may exit with 23, since it drops a commit on purpose | Shows |
| `release/healthy_archive_with_no_backup` * | The second restore may exit with 23, but not in the control | Holds, as its fix is older |
| `cluster/first_members_old_folder_splits` * | The first member is vouched for after the stop in which its folder is copied | Holds. The original cannot run there either |
| `mornings`: a late mount | A cluster must serve after the mount, where it had to before. * Before it, it must give no old data, and a save that is confirmed then must be kept | Holds |
| `mornings`: rehearsals * | `--trial`, where there is one. The trial must now be healthy too | Both show |
| `mornings`: a dead archive * | `archive skip` is given. The server must then have the last save, and report a problem | Shows |
| `assumed/late_mount`, `takeover/archive_faults` | `can_lose_one` is now false without the archive. They wait for three voters in sync with no trouble instead, and the second for `can_lose_one` once each fault ends | Not run |
| `operator/archive_on_new_disk` | `archive set` comes before the start on the new disk | Holds |
| `growth/upgrade_one_member_at_a_time` | One program saves with each release's library. The status must also not advise `restore`, `vouch` or `force` | Shows, from 0.3.0 |
| `tools/beside_work`, `losses`, `revision_losses` | They no longer run `lost --give-up`, and draw the same random numbers | Read only |
| `soak/load` | Each member has its own anchors, on half of them on the disk that goes back. Each restore has none | Read only |
