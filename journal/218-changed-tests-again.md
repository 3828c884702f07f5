# The changed tests, read again

A test that is wrong may only be replaced by one as strict, and somebody who did not write the change checks that. [Entry 169](169-changed-tests.md) did so before.
This reading covers each changed or removed line of an existing test from 3562e76c to 9674d015. Only `api_test` was built for it.

## A test that was right

`UpdateMemory.DoesNotGrowWithPrefetches...` failed once pages could [pass the cache by](185-pages-that-pass-the-cache-by.md). Its baseline was then moved from round 2 to round 5, in the belief that the cache filled later.
But `cached_bytes` stood at 870 KB from round 1 on, while the heap rose by 1,051 KB in round 3. That was the table of pages lately seen. It was made whole at the first debt: 1 MiB for the default cache, with only 200 pages to remember.

| Heap, KB | At round 2 | At the end |
|---|---|---|
| Before pages passed by | 3,384 | 3,807 |
| With the whole table | 3,565 | 5,029 |
| **With the table made a row at a time** | 3,551 | 3,978 |

Each row of 1,024 places is now made when it is first written, which changes no decision of the cache. The test is back as it was. The further step of each lookup was not timed.

## A conflict that the manual did not allow

The test of two large imports failed 4 of 44 shaken runs, and [moved to the simulator](196-imports-again.md#lw12). Shaken again, its first form failed 1 of 24 runs, over the last leaf of the first import.
An update discloses its cached reads only with its next message, or from 31 ms after it began. Until then the server cannot ask it to trade a leaf's header, so a split fails it. That fits OT1, and the error's words are those of a read that was not locked.
**It is inferred, and not traced.** A pause of 0.7 s between the imports does not bring it about, and a small attempt without stalls read nothing from the cache.

The simulated test has the same steps and counts, but no stalls, so **it is less strict.** The guide says that changes to different keys do not conflict, and has no exception for this.
Nothing is lost, and `update` runs again. The promise stays as it is, and the known issue now names this case. It has no test of its own.

## The other changes

| Change | Verdict | Why |
|---|---|---|
| `LostClaim.AB2...` reads before its second restart | As strict | What a program was told before an object's latest loss does not count, so a read after that restart should merge nothing. The old order passed only since the client had not yet noticed. The refusals that it tests are unchanged |
| Two `CrowdedGate` tests | Mechanism gone; as strict | They allowed a wait behind part of the crowd. `FullWindow` allows none, for a callback's answer or for begun work |
| `cpu_quota` | The product changed on purpose | It is exact about every thread, but the log no longer has its CPU alone. That was no promise, and [costs about 1 ms at p99](175-the-logs-cpu-under-load.md) under load |
| The cluster seeds' `rot()` | A little narrower; accepted | The trail's files take at most one rot in fifteen, all from the share of `pages`. Without the change they would take more |
| Seeds read from standbys, keep caches, audit the trail and narrow the window | Wider | No check was removed. The new draws give most old seeds another run. A gap in the trail is excused in any seed that filled a disk |
| Two `ForgedWrites` tests, and the set-up of two `ForgedReads` | Stricter, and as strict | The forgery is now denied, and the victim is still checked |
| The known failure LW12 binds singly | As strict | The form with `bind_many` is fixed, and must pass in the simulator |
| `logged_redo`, `Chain::append`, owners, `backup::take` | As strict | Only the calls changed. Two of those tests now compare more |
| Removals of N18 and V2 | As strict | They follow the source. N17's are now run by default |
| C11's removal aborts a logged holder outright | Coarser | Any test that reaches the line would catch it. It was not run for this reading |

## Promises and limits, against 0.4.0

P1 to P7 are unchanged. The limits on new keys are wider, and the assumption about operators asks less.

| Narrower | |
|---|---|
| A transaction moves at most about 380,000 objects out of crowded pages | A new limit, [with its reason](205-forged-large-objects.md#the-limit-of-a-transaction). The changelog lacked it, and has it now |
| Updates start in turn on an overloaded server too | A wait that the promises did not list. Overload made them wait in 0.4.0 as well |
| A commit that awaits a silent client can be overruled | Others wait less, and it can get a `Conflict` that it did not. The words on grace allowed that, and the changelog says so |
| A prefetch may not fill the cache for later transactions | No promise. The guide now says so |

## Tests of 0.4.0 that are gone

Thirty-six names are gone. Each was traced to the commit that removed it. Most successors were judged in [125](125-the-changed-tests-checked.md) and 169, and were not read again.

| Tests | Successor or reason |
|---|---|
| Three of N17 | Renamed `N17.ExpectedReadsKeepTheirLocks...` |
| `IsAwaitedBeforeACommitCanBecomeVisible` | `LogDriver.AwaitsTheFollowersBeforeACommitCanBecomeVisible` |
| `ND6NoWrongDigitGivesANearbyCount` | `ND6NoWrongDigitGivesAnIssuedId`, which also tries the id's other parts |
| The called-back session at the gate, and the log's CPU | Above |
| Two of `ArchiveReigns`, three of built images, and a copy that ends with its term | Entry 169 |
| Nine of key holders, and three of `lost --give-up` | Gone with what they tested, as entry 125 says |
| Giving up what is set aside | `test_putting_back_what_is_set_aside` |
| Four of members without the archive or with another, LA9, and a mistyped archive | The archive is named in the log: entry 125 |
| NF2, a dissolved cluster's restores, a client that ignored generations, and the refusal beside a slow sector | Entry 125 |
