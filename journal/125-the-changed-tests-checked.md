# The tests that 0.5.0 changed, checked

**Problem.** The one rule for copies, the archive's identity and invitations changed, renamed or deleted over a hundred tests. Each change may hide a bug.

A model that wrote none of those changes read the old and new forms side by side, from bd58aab3 to 6eda7b52. It ran what it changed on two cores of a busy machine.

## Two bugs that this found

| Bug | Found by | Fix | Test |
|---|---|---|---|
| An old copy was served, with old data and no word, after `archive set` or `stop`. Release 0.4.0 refused a start that named a new archive | Following the advice of the refusal that `OldDisk.KA1IsRefusedThoughTheStartNamesANewArchive` had come to expect | On a stopped folder both read the archive that they leave, and exit with 19 until `archive skip` | `Machine.old_disk_leaves_its_archive.*` |
| Beginning an archive afresh stopped a server that waited for it, with 15. In the fourth of four tries on a cluster it stopped all three members | `EmptiedArchive.W9IsBegunAfreshByABackup`, which failed once | The command makes the identity before it logs it. Only a start now exits for another archive, and later that is a problem | `Cluster.archive_begun_afresh.*` |

Logging the identity first was the other option for the second. A standby learns of the record later than the command does, so a window would have stayed.
The fix at first judged anew whenever the logged archive changed. A shaken run then stopped the former primary, which had opened its store again and for a moment knew only the earlier record.
A member that is started within a second of the command may meet the same moment, and must be started again.

The first fix changed two tests, which nobody else has checked. `OldDisk.CanBeKeptWithANewArchive` expects the refusal and then skips. `old_folder_takes_a_later_archive` hides the first archive, so that the later one must still refuse.

## Weaker, and strict again

| Test | What it had lost | Now |
|---|---|---|
| `a_dissolved_cluster_outranks_its_earlier_restores` | It only read lists | The machine refuses the restore, and without an anchor a client passes over it and returns to the dissolved folder. A second test has `dissolve` list a restore that was served |
| The fixture of `Takeover.*` | A restore could exit with 0 or 23 | It needs 23 exactly if the archive has a later history's commits |
| `moved_without_its_archive`, `member_without_the_archive` | They archived, so no restore was short | The server can mark its archive but not write there, and the restore must exit with 23. The old steps must now give a whole restore |
| `paused_archiver.to_a_member_without_the_archive` | The same | The successors can only mark it. Its timing is unchanged |
| `OldDisk.KA1IsRefusedThoughTheStartNamesANewArchive` | Exit 15 says nothing of an old disk | The first bug above |
| `old_disk_and_the_mark` | Its snapshot had a generation of its own | It has the original's |
| `mistyped_archive.that_does_not_exist` | Any refusal passed | It needs 15 |
| `restore_after_a_later_history`, two tests | The anchor alone gave their 23 | They run without anchors |

**A wrong guess.** The two cluster tests were first given members with no mount at all, and the restore was short in silence. That is no regression: in 0.4.0 such a member marked the archive at
the primary's path, and one without the mount was a known bug. It is now a [limit](../docs/limits.md#what-no-restore-can-know) wherever no anchor knows better.

## Narrower on purpose

| Test | Verdict |
|---|---|
| KA6, KA8 | They wait for the anchor before the kill. The old forms never passed, and the 0.05 s that they give up is in the limits. `required_archive` and `witnesses.a_waiting_client_bars_a_vouch_*` do not wait |
| LA11, LW10 | They rehearse with `--trial`. A plain restore is real, which `Takeover.IsMadeByARestoreThatCommitsNothing` tests |
| `Takeover.NF2*`, `newest_restore_is_called_old.that_an_earlier_release_made` | A start that was allowed now needs `adopt --current`, as the changelog says. NF2 now also checks that the former holder is barred |
| `a_dissolved_cluster_*` | A client of a restore that the dissolving machine never served no longer follows the dissolved folder unaided. Only a clock could order the two |
| `IgnoresGenerationsUntilItKnowsOfACluster` | Reversed: every client now judges generations |
| `Strangers.MayNotSendALargeFrame` | A stranger may send 9,216 bytes and not 1,024, since a `Hello` has a lineage. The frame and the refusal are the same |

## As strict, or stricter

| Test | Why |
|---|---|
| `Takeover.MF14*` | The start is refused, and so is the `adopt` that would follow, while the live server stays healthy |
| `refusal_beside_a_slow_sector`, `crowd_at_a_bad_sector`, AS3 | The fault is aimed at a place, and was at whichever read came first. Each of the two reads that it could have met has a test |
| `mistyped_id`, `OwnOutcome.KC9*`, `StoreLedger.ND6*`, OJ1 | The answer still may not change, and `made_up_ids` requires `Misuse` |
| `Turns.OfWorkThatHasBegunAlternateWithTheBacklog` | The same order is required. Its tasks have no news, whose effect `Turns.OfTheBacklogOnlyTrickle*` tests |
| Those that expect 23 where they expected 0 with a warning | The warning's words are still required |
| Those that use `archive set`, `skip`, `stop`, an invitation or `vouch DIR` | Only the set-up changed |
| KA1, KA3, KA5, KA22, OH1, OH3, OH4, PA1, PA2, PC2, PC3, KC1, KC5, KA19 | They must pass now, and most require the refusal that they only allowed |
| PC1, `member_with_another_archive`, the two tests of members that lack an archive | Such a member stops or archives, which `shared_archive` requires |
| `test_weights_in_c_sharp`, the fuzzer's one encoding, LA9, `Guests.E20*`, the seeds' endings | Moved or extended |

## Gone with what they tested

| Tests | Why |
|---|---|
| Nine of the record of key holders, and of accounts that fetch keys | No account can ask for keys. `Cluster.keys.*` and `MembersRights.*` require that |
| Three of `lost --give-up` | The command is gone, and with it the fault `passing-errors` |
| KA21 | It never passed, and is a limit |
| PL2's two seeds | They passed once it was fixed. Any change of schedule would hide them, so `Locks.AWriterIsWokenWhenItJoinsARelay` and the checker in each seed remain |

## Old tests that an anchor might pass

Every test of a cluster that puts an old folder back runs without anchors, or is about them. About 90 tests that copy, restore or force were run with a trace of each refusal and its
exit code. Only the one that is about an anchor met one.

## New tests that raced

| Test | Race |
|---|---|
| `restore_after_an_unmounted_archive`, `replaced_folder.losing_its_lineage_*` | A kill or a restore came before the anchor had the commit |
| `Cluster.anchors.*` | They took the commit to wait for from one look at the members, which may fail or lag |
| `old_disks_and_the_mark` | A commit waits only 0.8 s for the mark |
| `required_archive` | A client with 3 s might never have connected. One test then passed with no commit at all |
| `archive_identity`, `shared_archive`, `witnesses` | One look at `/health` or the metrics, or one try of 10 s |

The tests that this changed were shaken 6 to 15 times each, and the cluster's `archive_begun_afresh` 36 times after its second fix. Those with only a longer wait in `anchors`, `witnesses`,
`shared_archive`, `archive_identity` and `replaced_folder` ran once or twice, and the C++ ones once, but for W9's 15. None ran under a sanitizer.

## Later changes

These were read up to 475ff644, and not run.

| Test | Verdict |
|---|---|
| KE10, now `killed_backup_is_not_noted` | It no longer forbids the false report of a gap. That never passed, and is a limit |
| OE1, now `move_of_an_unarchived_log` | It must pass now, and waits 60 s for health where the expected failure waited 15 |
| `whose_holdings.the_problem_of_space` | It finds the same names in the status, since `/health` leaves them out |
| `shared_archive.a_member_that_leads_with_a_copy_marks_the_archive` | New. It restores until one says that it is short, so it shows that the mark comes, and not that it comes first |

## Promises

P1 to P7 and the limits' tables are unchanged. One wait is new: during a backlog, a split waits up to 0.9 s for a holder, and others wait with it. The changelog now says so.
That wait has since gone again, with "Have a split give way at a holder's grace again" (1be06240), so no wait is new.
The assumption about operators claimed more for anchors than the limits do, and now refers to them.

## The new tests, shaken

The 201 new tests with real processes or threads ran 8,512 times with stalls of up to 500 ms, about a hundred at once. Each ran 9 to 131 times, with a median of 36, and only 13 reached the 100 that were wanted.
Six runs failed. Seeds 41259398 to 41261397 passed on dc62653a in each of the simulator's four modes.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `a_dissolved_cluster_*`, two tests | 2 of 61 | A bug. A stopping server ended its announcement before its disk's locks, so `dissolve` found the folder in use after it had stopped the cluster | Fixed. Dissolving alone failed 16 of 409 shaken runs, and now 0 of 428. `stopping_server` fails without the fix, and passed 100 shaken runs for each kind of server |
| `anchors.an_earlier_restore_with_a_fast_clock_is_refused` | 1 of 24 | A start logs its new archive only once it serves. The backup came first, so its restore lacked a revision of the accounts | The set-up waits for that record, and its 91 tests passed 555 runs. Such a restore still exits with 23 and speaks of revoked accounts, though none changed |
| `left_archive.in_a_later_history` | 1 of 37 | It stopped the server before the new history had reached the archive | It waits for that |

**Expected of shaking.** `set_aside_pages.while_that_standby_is_paused` failed 2 of 21 times, when `dissolve` said that the primary did not serve. With one standby left, a stall can outlast the lease of 400 ms.
The log does not show a lapse, so this is inferred: in that state 10 of 325 looks at a shaken cluster found nobody serving, and none of 14,022 without shaking. Unshaken, the test passed 30 of 30 runs.
