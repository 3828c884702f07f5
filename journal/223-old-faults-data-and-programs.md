# 223. Old faults, old data and old programs, checked before the release

A model that wrote none of the release ran three things on 69f236e7: the scripts of earlier faults, data that earlier releases had made, and programs that were built for 0.4.0.
**Nothing was lost, and no answer was wrong. C++ programs of 0.4.0 crashed on the new library,** which now has a new soname, so they must be rebuilt. The machine was busy with other work, at a load average of 50 to 150.

## The scripts of earlier faults

They are kept outside the project, in a folder `repro`. [Entry 124's patch](124-carried-over.patch) applied as it was, and no script needed another change.
Each ran once, with its own network namespace and anchors. Up to seven ran at once on six CPUs, but those that judge speed ran one after another.

| Scripts | Run | Hold |
|---|---|---|
| Part 10, with the two that need 0.2.0 | 33 | 33 |
| Part 11 | 1 | 1 |
| Part 12 | 10 | 10 |
| Part 13 | 4 | 4 |
| Part 17 | 12 | 12 |
| Part 18 | 7 | 7 |
| KA1 and KA3 with `--no-archive` | 2 | 2 |
| An upgrade from 0.4.0 one member at a time, in both orders (QG7) | 2 | 2 |

Two rows of part 18 have scripts that were not run. QG9's needs etcd 3.7, and both Debian and conda-forge had 3.4, so the project tests it with a stand-in. KD1's needs ten quiet CPUs, and [entry 119](119-begun-work-first.md) has its figures.
A pass of `reconnect_storm` shows only that the time grows with the number of clients, and not that 10,000 are back in 5 s.

## Each known loss of 0.4.0

Every row of part 17 has a test, and each test below passed. All but the two in C++ were also run with the programs of 0.4.0.
The 12 marked * failed an assertion there. The other 21 could not set themselves up, mostly for lack of `cluster invite`. So this check did not see those fail without their fixes:
that rests on their rows' scripts, or on the expected failures that 0.4.0 had for them.

| Row | A test of it |
|---|---|
| LB4 | `ErasedObjects.DoNotMakeAnUpdatesOwnPassForKeys` |
| QG1 * | `Machine.rot_beneath_the_cache.verify_of_an_archive` |
| QA6 | `Machine.restore_after_a_later_history.that_has_commits` |
| QA8 * | `Machine.health.names_of_accounts_and_revisions_*` |
| OH4 * | `Machine.second_signal.with_two_signals` |
| PC3 | `Cluster.force_without_members.until_they_have_been_asked` |
| PL4 * | `Machine.unreadable_archive_file.blank_file_that_was_passed_is_no_gap` |
| LA11, LW10 | `Cluster.anchors.a_trial_draws_no_client_*`, `Machine.trial_restore.served_with_the_live_archive` |
| KA1 * | `Machine.rolled_back_volume.with_no_archive` |
| KA3 *, QA3 * | `Machine.replaced_folder.from_before_a_restore`, `the_original_of_a_move` |
| KA5, KA8, KA22, QA4 | `Cluster.anchors.a_folder_from_before_the_cluster_*`, `an_old_disk_is_not_vouched_for_*`, `an_earlier_restore_with_a_fast_clock_*`, `three_old_volumes_*` |
| KA6 | `Machine.restore_and_the_anchor.from_an_archive_whose_disk_hung` |
| OD6 | `Cluster.old_disks_and_the_mark.though_the_archive_lacks_that_commit_too` |
| OH1 | `Machine.archive_that_was_taken_back.after_adopt_current` |
| PA1, PC1, NH9 | `Cluster.shared_archive.a_standby_without_its_mount_*`, `a_member_that_names_another_archive_stops`, `a_cluster_that_was_replaced_*` |
| NF3 * | `Cluster.archive.nf3_*` |
| KC1, KC5 | `Cluster.keys.revoking_an_administrator_*`, `a_revoked_administrator_cannot_vouch_*` |
| KA19 * | `Machine.set_aside.nothing_destroys_it_while_it_cannot_be_read` |
| PA2, PC2 | `Cluster.set_aside_pages.while_that_standby_is_paused`, `while_that_standby_reboots` |
| QA1, QA2, QA5 | `Cluster.witnesses.a_quorum_that_returns_*`, `a_primary_stops_a_restore_*`, `a_waiting_client_bars_a_vouch_*` |
| QA7 | `Generations.AClientOfARestoreStopsTheFolderThatItReplaced` |
| OJ1 * | `Machine.made_up_ids.before_and_after_a_neighbour_commits` |
| QA9 *, both halves | `Machine.restore_and_the_anchor.that_brings_a_revoked_account_back`, `Machine.dump_omissions.*` |

Those with no fix are in the [limits](../docs/limits.md): KA21, KA14, MC8 with a kill, a whole machine that goes back, a restore with a commit that its cluster aborted,
a forgotten check-out, and KC3. `scripts/demo` passed with and without `--cluster`, and audited 2,420 and 2,421 edits. `yard` at peak was not run here: [entry 171](171-where-the-time-goes-again.md) has it.

## Old data

Releases 0.4.0 (36d08ce0) and 0.2.0 (e4c39d0) were built from source. Under each, six programs with two accounts made commits whose result can be computed from their count.
Each commit created an object of up to 1.5 MB, bound a key, patched a large object and added to a total. Some also erased. The database had an upload of 9 MB, an index of 20,000 keys,
two revisions, two check-outs, a revoked account and the benchmark's `yard` and `keys` at 100,000 objects. Release 0.2.0 has no totals, revisions, check-outs or `keys`.
A backup and a dump were taken under that load, and then servers and clients were killed together.

The changelog's steps were followed with the new programs. The audit compared every object and key of that load, in the present and in each revision, and required every acknowledged commit.
Where the history was the same, each id's verdict had to match the data. It caught three of three planted anomalies: missing commits, a changed byte and a missing key.
Check-outs, old URLs and the revocation were checked too, where the copy has them, and `strake verify` ran before and after.

| From | What | Commits that had to be there | Result |
|---|---|---|---|
| 0.4.0 | A killed server's folder | 5,330 | Whole |
| | Its backup | The 1,517 that it held | Whole |
| | The backup and the archive | 5,330 | Whole |
| | The same, with the archive carried on across the upgrade | 6,691 | Whole |
| | Its dump | The 2,627 that it held | Whole |
| | A cluster with an archive, all three killed | 5,002 | Whole, with each member as primary in turn |
| | A cluster with none, stopped under load | 3,753 | The same |
| | A cluster with separate archives, given one before the upgrade | 14,580 | The same |
| 0.2.0 | A killed server's folder, its backup, archive and dump, and the archive across the upgrade | 4,219 | Whole |

Each folder, backup, archive, dump and cluster then took about 1,000 to 4,000 more commits, with a limited account, its grants and a new revision, and was killed under load. The audit passed again, and the trail had
exactly one entry for each of those commits. A cluster lost its primary and then all three, and came back with no `archive` setting. It was then dissolved, rekeyed and set up again, as the changelog asks.
Where it had an archive, its backup from 0.4.0 still restored to the last commit. The old `strake` refused the upgraded folder and changed nothing in it, and restored the old backup.

**One step was wrong.** It said to leave the `archive` setting until each member had started, and to give separate archives one folder with `archive set`. Two members then exited with 15, so the cluster stopped,
and `archive set` exited with 4. Starting them without the setting brought it back whole. The changelog now has the folders joined before the upgrade, which is the run in the table.

**What `tests/compatibility` covers.** For formats 1, 3, 4 and 5 it opens a killed server's folder and a backup, compares contents and verdicts, and then commits, grants and makes a revision.
Each format has an archive, which is also carried across the upgrade, and 4 and 5 have a killed cluster. It has no dump of an earlier release, no kill under load after the upgrade,
and its clusters hold two objects and no archive. The runs above cover those gaps for formats 3 and 5. Formats 1 and 4 were not built here.

## Old programs

The examples of 0.4.0 in C++ and C built unchanged against the installed library, with no warning. They passed that release's tests, as did its three in Python and its one in C# under Mono.

**A wrong conclusion.** Its binaries of `assembly-editor` and `stock` also passed on the new `libstrake.so`, and that was luck. The headers' diff showed that `Options`, `WatchOptions` and `News` had grown.
A program of 20 lines that connects and watches crashed in three of four runs, and hung in the fourth. [Entry 224](224-installing-the-release.md) found the same, and first mended it with symbol versions.

That fix left one case. The library exported the inline `~Options`, so a shared object of 0.4.0 that was loaded after it destroyed a member that it did not have.
5245a3e4 hid that symbol, and had the test load the library first. It crashed in three of three runs without the change. It and the short program passed with it, also on a library that was built with link-time optimisation.
Both fixes were then reverted for the new soname, as entry 224 explains.

The Python tests of 0.4.0 ran against the new package, and 104 of 106 passed. Both failures compare the new library with a list of the old calls:

| Test | Fails because |
|---|---|
| `Stubs.test_list_what_the_module_has` | `Database` has gained `position`, `commits` and `history` |
| `Exports.test_the_library_has_just_the_functions_that_the_header_declares` | The C interface has gained six functions, and lost none |

## The benchmark asks for the same work

This is from reading `git diff 36d08ce0 -- bench`. The floor, the checks of answers and the code of `spatial`, `keys` and `tangle` are unchanged. The six profiles draw the same random numbers for the same rates.

| Change | For the six |
|---|---|
| `refit` and `review`, with zones, naps and bursts | Each branch is taken only by those two |
| `--view-share`, in the arrivals and in `keys` | It is 1 by default, which gives the old arithmetic |
| Each edit records `last_waits()`, for the report of where its time went | A little more CPU in clients. `build_baseline` gives 0.4.0 this `bench`, so both sides pay it |
| `yardstick` reads the machine's counters each second, and marks a run that the host disturbed | The limits for "carried" are the same |
