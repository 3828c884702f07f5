# Testing 0.5.0 and its fixes

Eight independent tests by models ran on real processes. Three had 0.5.0, for about 40 minutes each. Five read the fixes and tried to break them, for 12 to 25 minutes each. The machine was overloaded throughout, so no speed was judged.
Each fixed find has its file in [bugs](bugs), and each open one a row in the [known issues](../docs/known-issues.md).

| Part | Finds | Caused by a fix | Still open |
|---|---|---|---|
| 0.5.0: the record of requests against the promises | WA1, WA2 | | |
| 0.5.0: clients | WB1 to WB4 | | |
| 0.5.0: the operator's tools | WC1 to WC6 | | |
| Rights, failed calls and the bindings | WD1 to WD6 | WD1, WD2, WD3, WD5 | |
| The trail, owners, anchors and `force` | WE1 to WE7 | WE6, WE7 | Parts of WE2 (as WE8) and WE4 |
| The archive and restores | WF1 to WF6 | WF2, WF3, WF5 | WF4, and part of WF6 |
| Claims, check-outs and reverts | WG1 to WG5 | WG1 to WG4 | Part of WG4 |
| Overload, scans and accounts | WH1, WH2 | Both | |

Fifteen of the 38 finds came from a fix, and one of those, WF5, lost a confirmed commit. The record of 135,000 commits and 480,000 views under 490 faults had no anomaly, and its checker caught 23 planted ones.

## What has had no independent test

- The fixes of WD1 to WD6 were only rerun by their scripts. Those of WE1 to WE7, WF1 to WF6, WG2 to WG5, WH1 and WH2 have had no new attack. WH1's has no test.
- VJ2, VJ3, VK5, VK10, VK20, VK34, VK38, VK40, VK41, VE5's own message, VE8, VO10, WC3, WC5, WC6, and the lack of descriptors.

## Existing tests that changed

The tests above read most of them, and found their successors as strict, but for these:

| Test | What is weaker |
|---|---|
| The seeds' checker of claims | It excuses a refusal that says "may have changed", if the page was written and the trail may have a gap. That follows from refusing a save when the server cannot tell |
| Twelve modules of `tests/machine`, and `FaultyArchive` | They set `archive-required = false`. Under the new default a slow archive has no test |
| `rolled_back_volume` and `another_address` | Two tests were reversed: see bugs VO5 and VK7 |
| `test_trail_recipes` | It no longer checks the order of rows |
| `cluster/trail_test` | It no longer reads the deposed member's trail before its restart |

Nobody else has read the changes to `LimitedTrail.HasOnlyWhatTheAccountMayRead`, `ForgedWrites.NoOtherRequestGivesItPower`, `CheckOutRules.TheStatusListsThem`, `KeptTrail.ADamagedOneIsReportedAndStillBackedUp`, or the eight tests that now expect 23 from `archive set` or `stop`.

[280-carried-over.patch](280-carried-over.patch) has the changes to the scripts that first showed VC6, VF7, VJ4 and VC10. The first three were read, and are as strict. Scripts that save beside a broken archive now need `archive-required = false`.

Shaking fell short of 100 rounds for most new tests of the archive (9 to 86), claims (36 to 68), the trail (7 to 62) and restores (5), and the C# tests were not shaken.

## Leads, from reading unless they say otherwise

- In overload, the answer to a callback that rides on a new transaction may wait for a round of the backlog, while the writer holds its locks.
- `Session::held_views_` is not cleared in `on_close`.
- A restore trims the trail by the default age, whatever `trail-days` says.
- After an archive is moved, commits may be confirmed before its older files are flushed. A second restore may bring back a right if the later history's files were pruned.
- An anchor that cannot be read turns its check off with no word. After an interrupted `force`, a real later loss of log is left to the anchors.
- A library of 0.5.0 may count a denied page as locked if that becomes readable with no grant, as after `ls --survey`.
- A passing read error gives a false `TrailGap` (seen 133 times), and in `drop_file` leaks that page's large objects.
- After a revert, `lost --put-back` leaves a superseded object aside for good (seen).
- An ended check-out's record can grow with no check for room. A repeated `group drop` skips the wait for read leases. A standby may list a change to the accounts before it is confirmed.
- Running `take_home.py in` again after a failed check-in adds the parts twice.
- Seed 310025426 with `--archive` gave a client `Corrupt` on 0.5.0, and was not traced. Seeds with `--archive` now draw differently, so it and 276000912 and 278000033 can no longer be replayed.
- One run on Mono with aborts from another thread ended in SIGABRT, and did not repeat in 4,800 more.
