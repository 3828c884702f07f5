# Independent tests of the third set of fixes

Nine independent tests, each by a model, ran the real programs. The counts are from their own reports. Their loads of ordinary transactions lost no commit.
Each find is in [bugs](bugs) or among the README's known issues.

| Tested | At | Main load | Finds | Of those, caused by this set |
|---|---|---|---|---|
| The core and the cluster | c88319a6 | 420,000 commits, 1,840 faults; ten minutes at five times `--memory` | None | |
| The clients | c88319a6 | 99,600 commits, 583 faults; 5,847 edits under claims and check-outs | OB1 | |
| The operator's tools | c88319a6 | 172,000 commits, 296 faults, 299 restores | OC1-OC8 | |
| Fixes of archives and histories | 8b92fd55 | 16,268 commits, 29 faults | OD1-OD6 | OD1-OD4 |
| Fixes of storage | e6c284d2 | 7,768 commits, 11 moves of the log | OE1-OE3 | All |
| Fixes of transactions | e6c284d2 | Directed cases | OF1-OF4 | OF1, OF2, OF4 |
| Fixes of the cluster | e6c284d2 | About 50 directed runs | OG1-OG5 | OG2 |
| Later fixes of archives and histories | e61af0fd | About 45 directed runs | OH1-OH4 | OH2 |
| Later fixes of transactions | e61af0fd | 11,046 variants of ids | OJ1 | |

The fixes that caused OE3 and OF1 were undone. No independent test has run the fixes of OH2, OL4 or ON1. Those of KC5, NE1, NE6, OC1, OC5, OC6, OC8, OE2, OG1, OG3-OG5 and OM4 were only read.
Of 26,000 fresh seeds, 6,500 in each mode, two failed: [OL2](bugs/OL2-simulator-missed-a-reported-gap.md) and [OL4](bugs/OL4-expired-state-stopped-the-server.md).

## Changed tests, as the last of them judged them

| Test | Verdict |
|---|---|
| AS3's, `room_test`, and those of LD9, NF8 and NG3 | As strict, or stricter |
| `FarReaders.T17*` | Weaker: 44 ms in place of 4. The old bound is OT4's expected failure |
| `unread_check_outs` | Narrower: no case has `claim` with the second copy present |
| MC8's | It no longer races a log that is half removed |
| OD1's | It had lost its check that the second run confirmed the commit. It now skips if the first did |

Nobody else has read the change that has `Cluster.bare_mount_point_of_a_joiner` ask the primary. Its old form failed through OL3.

## Leads that were left

- At a load average of 290, `Cluster.full_standby`'s case of revisions missed its 20 s by 1 s. In the same run an unplanned takeover filled the small archive of
  `Cluster.paused_archiver.with_no_room*` during its set-up. That test now fills the disk after its set-up.
- A standby's unmounted archive is not reported until it takes over, and then nobody marks the real one. Standbys could mark commits that are some seconds old.
- At c88319a6, a new primary on a slow archive confirmed commits for 10 s with no mark. That was not run again with [the present mark](bugs/NH5-the-end-could-not-be-marked.md).
- `verify` passes a rotten page of check-outs whose second copy is sound. A large run of scans and backups on a slow disk timed out.
- From reading: a lasting read error may hang `cluster start`; a stopped folder's holdings list check-ins as check-outs; a zeroed mark reads as blank.
- From the reading of the later fixes of the cluster:
  - An upgraded folder has no list of members until `member` is next written, so OM4 may remain there.
  - A primary marks only the others' archives that it knows of as it takes over, and only one commit past their end (OC1, OG1).
  - `lost --give-up` destroys a page if the only standby that can read it is paused for 2 s (OC5).
  - With no holder of the keys on record, `admin` counts as one by its name alone (KC5).
- Once, under load and with silent addresses, a takeover blamed a sound member as out of its clients' reach. That was not traced.
- Not tried: clock skew, distant clients of a cluster, check-outs on a cluster, C's cancellation, and power cuts during `adopt`.

## What this set cost

c88319a6 and e61af0fd ran in turn, at peak with no archive, with the server on 8 of 32 cores of a virtual machine:
`bench/scripts/yardstick --objects 5000000 --warmup 10 --seconds 8 --seed 8311 yard 'yard --far-ms 40'`. No answer was wrong. The host withheld the most CPU in the last run.

| | Before | After |
|---|---|---|
| Edit p50 in ms | 1.90, 1.93, 1.90 | 1.90, 1.90, 2.23 |
| Edit p99 in ms | 4.33, 4.13, 4.00 | 4.33, 4.46, 4.98 |
| Server CPU in µs a transaction | 86.7, 81.6, 78.5 | 80.4, 80.2, 86.0 |
| With distant clients: edit p99 in ms | 5.11, 4.46, 4.85 | 5.37, 5.11, 11.3 |
| With distant clients: edits rerun, % | 0.15, 0.14, 0.15 | 0.27, 0.26, 0.28 |
