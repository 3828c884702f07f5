# Tests and promises that had been weakened

**Problem.** Several fault tests were changed after they failed, and a rewrite of the manual dropped promises. Each change may hide a bug.

Unless a row says otherwise, its checker was a model that wrote neither the test nor the change. It read the old and new forms side by side, and ran what the row says, on three cores of a busy machine.

## Strict again

| Test | What became of it |
|---|---|
| `backup_reconnects` (KF9) | The reset is met with the command's own timeout again, not 60 s |
| Seeds 800 to 899 | They have their workload again. Dropping files that are being checked out begins at 900, in a new batch |
| `Streaming.G3AScanHasNoCliff*` | The old form failed under 2 of 20 other seeds on 0.3.0, by one round trip, so it had passed by luck. Its timing and bounds are back, with trips counted in the best of four scans. The form with replies in order follows, with one scan |
| TR3's and TR4's successors (KF13) | Their fixer brought back the limits of 20 s and 10 s, and "its disk is full". `replace` is given once. Read, and not run |
| The manual's example of a cluster (KF1) | It no longer waits for `can_lose_one` before the kill. Read, and not run |
| `Takeover.*` | It looks for "not the newest" again, and has a restore with no commits. Only that much was read |
| `test_signals.py` | It now asks for the `OutcomeUnknown` that MD5 did. Read, and not run |
| The sealed archive file (KF2) | `ArchiveFailures.KF2*` is new. It fails with the bug's own message if the end is not forced before a seal |
| Splits stay out of the backlog (KF2) | `FreshMessages.KF2*` is new, and fails without that rule. It tests which messages may wait, and not a crowded server |
| KF2's insert, resent commit and crash while connecting | Their fixers added `K2AtFullSize.*`, `StoreFollowing.KF2*` and `Machine.tick_at_start`, and saw each fail. The checker did not repeat that |

## Strict forms that are expected to fail

| Test | Strict form |
|---|---|
| `memory.large_commits` (KF5) | U4's `large_commits_that_arrive_slowly` makes the same six commits lose their turns |
| `paused_pages` (KF5) | BD3's test pauses the disk without waiting for room |
| Two outcomes of 0.2.0 (KF8) | The tests of LW5 and LW6 |
| `Adds.ToManyPages*` | `Known.LE2*` asks for 5 round trips again. The old test was right, and LE2's fix made it 101 |

## The old test was wrong, and its successor is as strict

| Test | Why |
|---|---|
| `archive_beside_the_log` (KF4) | Shaken, it wanted commits to wait for the archive past the manual's 0.8 s. The successor still needs three power cuts at which the archive has every confirmed commit. At any other, the database must have them |
| `Warmth.AStandbyReads*` (KF7) | Objects of 3,000 bytes leave only seven pages of stubs to look at, so whether one is cold is luck. That form was brought back, passed under 80 seeds, and then found no cold page after unrelated changes, before it had tested anything. With 1,500 bytes there are hundreds of pages, and the assertions are the same |
| `StopsHurryingOnceThereIsRoom*` (KF9) | It depended on how many pages one disk happened to hold. The same two assertions now hold for nine disks |
| `StoreFullDisk.BR4*` (KF9) | The bug was a save with no answer. One of 250 pages now fits at times, and must still be answered. One of 260 must be refused at every step |
| `StorePages.TheFirstWave*` (KF9) | Its 12 MiB was the cleaner's target and its limit. The target is still 12, and the bound is the same |
| BU2's growing disk (KF9) | 31 MiB could never fit in 20. The disk grows only after the refusal that is being tested |
| `C14.*` (KF9) | A reader now passes a lone certifier, so the old cycle cannot form. The assertions are the same, on a cycle with two. `removals.toml` has both halves of the rule |
| `CacheUpkeep.GivesUpAll*` (KF9) | The policy changed. The test pins the very callbacks at which it acts, where it had allowed six |
| E15, E18 and AU1 (KF8) | What they lost concerned `accounts.json` and the archive's `accounts`, which are no longer written. `InheritedAccounts.ShowEveryFlippedBit` covers old files |
| `Seeds.ReachEveryProbe` (KF11) | It is deterministic, and the release build runs it. Sanitizers still run the fixed seeds |
| `Reservations.*` | Which update was older was a race of microseconds: the old set-up failed under 15 of 20 other seeds on 0.3.0. The new one passed under 60, with the same assertions |
| `CatchesUpAndCarriesOn*` | It expected good health with no backup, which is KA16. It looks for a gap before it backs up, and restores the old backup |
| `operations/full_disk` | Nothing promises that a disk which once refused a commit stays full. Commits must still end in a refusal that has no effect, and may not touch the reserve |
| `passing_read_errors.as3_status*` | A crowd at one page no longer takes every reader. All 32 are still stuck, now on 32 pages |
| Seeds 71508205, 71509321 and 71204208 (LB3) | The simulator spoiled a second disk while the first one's doubt was still saved. `can_lose_one` is false then, so nothing is promised. It now waits for just that. At 34b6c220 all three fail, and pass with that one change |

## Later changes, and tests of 0.3.0 that are gone

Another model checked these. It too wrote neither test nor change.

| Test | Verdict |
|---|---|
| `ASaveOrAReleaseOfTheNewClaim*` | Wrong. Run again, it gets `ClaimLost`, as it saves over a change that it never read, which is KA10. `AMergeOutlasts*` and `KA10ReleasingTheNewClaim*` assert the refusals |
| `AnUpdateInDoubt*GivesItsOwnId` | Wrong, by reading: that id is KA18. `*GivesNoIdToAskAbout` has the same fault, and pins the error and both ids |
| `LaterHistory.IsAProblem*`, two tests | Stricter, by reading. `Takeover.IsMadeByARestoreThatCommitsNothing` and `KA3BarsTheFolderThatAnAdoptionLeft*` need a refusal, where those took a warning |
| `LaterHistory.IsNoProblem*` | By reading, its trial in the live archive is LA1, and `Takeover.LA1*` needs that refused and the original healthy. `IsNotMadeByAnotherDatabase*` has the rest |
| `Adds.ToManyPagesTakeFew*` | Right. Its bound of 5 round trips is LE2's test |
| `WriteLimit.KeysThatWereBound*` | Its timeout had become five minutes in every build. Under ThreadSanitizer, on busy cores, its commits took 23 to 28 s, with one key or 601, so their size is the cause. Other builds have 30 s again. That one has five minutes for the whole suite, which has another commit as large |
| `FaultyArchive.C1*` | Stricter, by reading. The same commit must be reached, and the loss of the torn one reported |
| `ArchiveFiles.MF10*` | Weaker, as the test now writes the mark itself. `Machine.short_archives.mf10*` needs a real server to write it |

## A second reading of the restored tests

A model that wrote none of [entry 99](99-testing-the-second-fixes.md)'s forms compared these with the old ones. Nobody else has checked its own changes.

| Test | Verdict | Change |
|---|---|---|
| KE3 | Weaker: three cuts of eight may pause saves for over 2 s. That stays, as 3 of 33 did, with up to 15 tests on four cores. Most took 0.4 s | Saves must go on while the link is cut. It waits for etcd to have a leader |
| NA5 | Stricter: the same 15 s, for each of six links, and the status must name the link | |
| NA6 | Weaker: any try in three minutes could meet the 15 s. Six first tries took 12.2 to 14.8 s, so one alone is too few | Three tries, and none over 30 s |
| NF7 | Weaker: it counts parts, and no longer bounds an answer by 10 s. Its author saw it fail without the fix | None, as that bound fails when shaken |
| MF9 | Stricter in needing exit 23, but a slow `put` let the mark come late | It times the commit alone, and begins again if that was slow. It never waits for the mark |
| The simulator's gaps (OL2) | As strict, by reading. A replaced primary's report already counted, at its next commit or its end. Every commit that was confirmed with no problem must still be restored | |
| MH2 | Its 22.5 s were partly [a bug](bugs/ON1-a-starved-member-never-tried-the-last-address.md). Under a like load, a restart with no silent address took up to 14 s | The bug is fixed |
| MA9 | A stall could use up its set-up's timeout of 2 s, or end the lease before its commit | That commit runs in the background, and may fail in any way |
| `forgotten_before_4096_more` | Its 8,194 forced commits took up to 242 s of its 540 | Its disk is in memory |
| KA6, OD1 | Their paused disk let the mark's write through, so KA6's passed, and OD1's could miss its trigger | That disk takes no write |

## Failures that had not been traced

No limit was changed.

| Test | Trace |
|---|---|
| `slow_crowd` (KF6) | With only the server shaken it passed in 22 s. With all else shaken it failed, as the test's own process, which is also its relay, stood still for 46 s |
| `backup_outrun` (KF6) | With only the server shaken it ran out of its 50 s. With all else shaken it passed in 19 s. A backup's reads give way while the cleaner is behind, which would explain that, but this was not confirmed |
| `slow_reads.h2*`, `slow_archive` (KF6) | Each passed one run with stalls of 500 ms. The second had failed only with stalls as long as its bound of 1.5 s |
| `memory.dropped_files` (KF6) | With the server shaken it passed in 218 s. What had failed was its time, for 32,000 files, and not its bound on memory |
| The cluster's tests (KF3) | Their fixer saw all but `released` pass once with stalls of 500 ms. Nobody else has checked that, they were not run under ThreadSanitizer, and CI still gives them an idle machine |
| The counts (KF11) | In the simulator, 150 ms more for each message gave `tangle` 8.9 KB, where the busy host had given 8.4 and 10.4. Arrivals 50 times slower, or a server that takes 30 ms to change threads, did not. So longer transactions explain that excess. None of these raised the round trips of `keys` or of binds, which stay untraced |
| `j2_hot_queue` (KF12) | 23 edits a second, 40 ms away, keep one object 92% busy, so 4 ms more for each is overload. It held in one run, with 71 of 1,367 still queued |
| `AServerThatNeverAnswers*` (KF12) | It passed 12 shaken runs. The cause of its one failure is unknown |
| Counters that are read too early (KF10) | A search found five tests with real threads that assert a count of the server's without waiting. Each follows a reply or a line of the log that comes after the change. Four passed the same shaken runs, and the fifth is an upper bound |

## The promises that the manual had dropped

All fourteen hold, and the manual states them again.

| | Test |
|---|---|
| d1, 0.8 s for the archive | New: `slow_archive.a_commit_waits*`, which saw 0.78 s |
| d2, a backup finishes and finds rot | `backup_outrun`, `backup_reconnects.a_damaged_page*` |
| d3, unfinished restores | `Backup.RestoreThatIsKilled*`, `Backup.E6*` |
| d4, the damaged byte | New in `Backup.ThatIsDamaged*` |
| d5, `get` of one state | New: `get_beside_a_put` |
| d6, `init` and empty arguments | `init_killed_at_each_force`, `Folders.E49AFailedInit*`, `Arguments.E16*` |
| d7, `rekey` on a full disk | `account_changes.revoking_on_a_full_disk` |
| d8, TLS keys | `Tls.KeysAreUpdated*`, with a smaller limit than the 2²³ records of 16 KiB |
| d9, ids of a run that lost | New: `Reruns.LeaveNothingUnder*` |
| d10, returning `Bytes` | `api/lifetime_test.cpp` |
| d11, three breaks | `SlowLink.T1ARepeated*`, `SlowLink.AM2*` |
| d12, Python's threads and forks | `Threads` and `Forks` in `test_safety.py` |
| d13, an interrupted claim | `test_bj1*` |
| d14, the owner of `keys.json` | `CredentialFiles.E18*` |

## Where the documents disagreed

| Subject | Settled by |
|---|---|
| The lease; peak; any one machine; a takeover's second; `--memory`; the weekly scrub; the time of day; limits on every table | Keeping the promise. What breaks it is a bug: AK3; KD1 to KD3; KD5; KD2 and KE3; U4; KB17; KA22; E48 |
| Ids are never reused; objects of up to 2 KB are small | The same, with new expected failures: KA21 without an archive, and KE14 |
| A full disk; a silent holder of a lock | The stronger statement |
| C's `release()` | The fix of LE5 |
| Two standbys hold every commit | Saying when one does not. The stronger reading cannot hold beside "keeps serving when any one machine is lost" |
| 8 s of silence | Stating the client's 7 s too. A session still ends within 8 |
| Closing a null or lent handle in C | Putting both exceptions in the header's summary. `strake_close` already had them |

## Five leads

| | What was tried | Result |
|---|---|---|
| KB5 | Six editors and a maker of revisions filled a disk four times over, for 30 s, with and without another program taking the rest: 2,190 revisions, 695 commits and 2,304 refusals. Then a kill, a start, drops and `verify` | Nothing. No standby was tried |
| KB16 | The checker was made exact: no id may be returned twice by any creation or reservation, even one that aborts. Nine runs of 25 s under faults | None twice among 31,526 |
| KB17 | Rot in a page that is two laps overdue at a start | It repeats |
| | Rot in a new commit's log, and a kill 95 s later | The server started, with that commit |
| KC4 | A read-only `AskAside` | It repeats, and is [fixed](bugs/KC4-guests-were-sent-what-was-set-aside.md) |
| KC8 | Four databases of formats 1 and 3 on a full disk, with the server running and stopped | Revoking worked in all eight |
| | One of format 1, after 1,262 restarts of 0.2.0 on a full disk | Revoking exits with 11. But `state` was out of room, not the log, and 0.2.0 could not start either. That is the reserve running out, as the limits say |
