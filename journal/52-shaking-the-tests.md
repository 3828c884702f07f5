# Shaking the tests

**Problem.** Three times the gate failed because one of about 2,100 tests failed once. The last was `Watching.ACommitPastTheBacklogIsAReread`, which read
`watch_lapses` straight after a commit. The server gives a watch up when its news is due, 2 ms later, on a timer. Nothing orders that before the status,
so the test was wrong. Plain repetition never showed it, since the client usually takes longer than that to finish so large a commit.

## The tool

`scripts/shake` preloads a library that stalls threads. Each thread draws its own chance of a stall, from 0.001 to 0.5, and stalls take at most a third of its time.

| Tried on that test | Failures |
|---|---|
| The release's build: stalls after unlocks, wakes, sends and writes | 0 of 100 |
| The same, with timers up to 50 ms late; up to 500 ms late | 0 of 60; 0 of 100 |
| The same, with every timer 1 s late | 2 of 5 |
| The build that had failed, with three in ten timers up to 500 ms late | 15 of 100 |
| The same, with the test fixed | 0 of 100 |

The first three rows were a mistake: the release has other threads and timers. So it is not known whether late timers are needed.
Forces later got more of the long stalls, since [V5](bugs/V5-tests-that-fail-under-stalls.md) had found most by delaying those.

## What it found

All runs had 20 to 56 tests at once on 8 CPUs, which other work shared.

| Longest stall | Tests | Rounds | Failed |
|---|---|---|---|
| 500 ms | All 876 with real threads | 1 | `backup_outrun`, `slow_reads.h2*` |
| 1,500 ms | 874 of them | 1 | `Timing`, `ProgramWith`, `paused_pages`, `slow_archive`, two of `memory`, `UnderLoad` |
| 30 ms | 760, without `Machine` | 1 | None |
| 1,000 ms | 187 quick ones, mostly new | 7 | `Timing`, twice |
| 1,000 ms | 281 of archives, servers, Python, the manual and the benchmark, after the fixes | 2 | None |

No fault of the product showed. Reading the tests found those of the archive below.

| Test | What failed it | Now |
|---|---|---|
| `Timing.TellsAProgram...` | The reader's lease of 0.5 s ended, so the commit waited for nobody | `LastWaits.*` checks both cases in simulated time |
| `Machine.archive_beside_the_log` | Timeouts of 1 and 3 s: `power_cuts_under_load` failed 3 of 3 shaken runs. Also, after 0.8 s a commit rightly goes without the archive | Writers are closed, and do not time out. The archive may lack a commit only while the server says that it is behind |
| `LateAccounts.ALaterHistoryCounts...` | The same 0.8 s; never seen | It waits for the archive |
| `Program.*`, `ProgramWith.*`, `Floor.*` | No edit ended within a run's 2 s | Such a run is lengthened, unless an edit failed. Every run's answers are checked |
| `Machine.paused_pages` | After 3 s without commits the cleaner has caught up, and the page file has less in hand. Commits then stopped at 54% of the limit, in 2 of 2 runs | It pauses the disk once that room is there, and fails if it never is |
| `Machine.memory.large_commits` | A commit that pauses for 1 s loses its turn. With clients stopped for 0.6 s the peak was 121 and 123 MiB; for 1.5 s, 171 and 229 | Its memory is not judged if the whole machine stood still for 0.9 s at once |

`UnderLoad`'s server died of SIGHUP. It was frozen when the shell that had started the run ended, and a stopped `sleep` dies the same way. Use `setsid` for a run in the background.

## Left as it is

These bound a speed, and their limits were not changed.

| Test | Usually | Limit | Shaken |
|---|---|---|---|
| `Machine.backup_outrun` | 8 s | 50 s | 91 and 94 s, for the same 2.4 MB |
| `Machine.slow_reads.h2*` | 3.4 s | 15 s | 20 s, as when views give way to an editor whose reads are held up |
| `Machine.slow_archive` | | Two waits of over 1.5 s | Three, with stalls of 1.5 s |
| `Machine.memory.dropped_files` | | 540 s | 409 s, and out of time with stalls of 1.5 s |

Reading shows that longer stalls would fail more: 2 s of the archive's disk, for tests that expect an account's change to give no warning; a benchmark's whole run of 1 to 3 s, for
`Program.ExitsWithOne...` and `Program.FindsEvery...`; and 7 s, for any test that counts sessions. `Machine.slow_crowd` was skipped in both its shaken runs, as a failure after a stall.

## Are the simulated tests deterministic?

All 1,199 passed with freed memory overwritten, under a library that noted each caller of a clock, of a source of entropy or of `pthread_create`.

| Suite | What it takes from outside |
|---|---|
| `model`, `history`, `allocation` | Nothing |
| `rules`, `seeds` | A latch's spin reads the clock. So does the archive's rest after a read that failed |
| `store` | Its tests on a real folder have the clock, entropy and threads |
| `counts` | The benchmark's authors, stamps and time of day. In three runs 27 figures were equal, and one differed by 0.0004% |

## The release's tests that are gone

Each of the 77 was compared with what the journal names as its successor: [the accounts'](bugs/CA5-restores.md), [their file's](bugs/CA5-accounts-had-no-order.md),
[the claims'](bugs/CA1-wider-claim-ended-the-check.md) and [the read path's](37-merging-the-read-path.md). The reasons hold, and those entries say where a successor is weaker. Three things were missing.

| Was | Is |
|---|---|
| `CpuPlans.LetThreadsShareAFewCpus`, which also guarded a server that may not ask for its CPUs | It had no successor. Now `Machine.cpu_quota.programs_that_may_not_ask_for_their_cpus` |
| `C7.APageIsNotEvictedWhile...` | Renamed, with the same body: `N8.APageThatIsEvictedWhileItIsAskedForIsNotTrustedAfterwards` |
| `Known.BC3*.bf2_file_that_was_being_begun` | `Machine.unreadable_archive_file.file_that_was_being_begun`, which also restores |

## A standby with one page less of room

`Warmth.AStandbyReadsThePagesThatThePrimaryOnlyReads` failed twice, on different code, with objects of 3,000 bytes. Their stubs fill seven pages, all in one shard of a 1 MiB cache.
A trace showed the primary holding six of those, and the standby five, every one of which the primary had too. So the standby had no room for the page that the test waited for.
The test uses objects of 1,500 bytes again, which an independent check, by a model, had judged as strict. The product is unchanged: a standby with less room keeps only some of the primary's pages.
