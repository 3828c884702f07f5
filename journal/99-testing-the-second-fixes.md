# Independent tests of the second set of fixes

Nine independent tests, each by a model, ran the real programs. The counts are from their own reports. Their loads of ordinary transactions lost no commit.
Each find is in [bugs](bugs) or among the README's known issues, but for NF11, which concerns only files of unreleased builds. Format 5 ended ND4 and ND10 along with NC3.

| Tested | At | Main load | Finds | Of those, caused by fixes |
|---|---|---|---|---|
| The core and the cluster | 2280937a | 289,829 commits, 1,435 faults | NA1-NA14 | NA4, NA9 |
| The clients | 2280937a | 1,803,919 calls; 2,156,788 fuzzed messages | NB1-NB9 | |
| The operator's tools | 2280937a | 48,821 commits across upgrades; 488 power cuts | NC1-NC7 | NC3, NC5, NC7 |
| Fixes of claims and transactions | 6dd3a879 | 744,289 calls; 78,488 saves under claims and check-outs | ND1-ND10 | ND1, ND2, ND4, ND6, ND8-ND10 |
| Fixes of the cluster | 6dd3a879 | 171,341 commits, 783 faults | NE1-NE12 | NE2-NE5, NE9, NE11, NE12 |
| Fixes of histories and storage | ee878cd4 | 28,169 commits, 2,125 bad sectors; 349 restores | NF1-NF11 | NF1-NF7, NF11, half of NF10 |
| Later fixes of transactions and links | 2e467804 | 81,440 calls; 24,914 saves under claims and check-outs | NG1-NG9 | NG1, NG3, NG7, NG9, part of NG4 |
| Later fixes of histories, and format 5 | After 82953458 | 88 upgrades, with 40,017 commits and 608 kills | NH1-NH9 | NH1, NH2, NH4, NH7, NH9 |
| Later fixes of the cluster | 2e467804 | 56,007 commits, 320 faults | NI1-NI4 | NI1, NI2 |

The fixes that caused NG1, NG7 and NG9 were undone. No fix of the other NG, NH and NI has been tried. NG7 to NG9 can pass by luck.

## Tests whose successors they judged less strict

[Entry 96](96-weakened-tests-and-promises.md) has the earlier ones. The last test of the cluster read the changes that are called tightened.

A model that wrote none of these tests or fixes then brought the old forms back from the history. It ran each on four busy cores, and three times with stalls of 500 ms.
Bounds leave out the time for which the test's own process stands still. Each form fails on 0.3.0, except for NA4, MG7, ME11, NF7 and MA9, which pass there, and NA9, whose flag it lacks.

| Test | What was weaker | What became of it |
|---|---|---|
| KD12, KD13, NA3 | A longer timeout, fewer faults or fewer checks | Their fixers tightened them |
| NA8, NA9 | One member for three; only the first value was checked | The old forms are in `Cluster.rotten_log`. NA9's no longer takes a refusal |
| `three_go_on_after_a_power_cut*` | It needed `vouch` | `replace` goes on unaided again |
| `LA4OldPagesThatLackNothing*` | It was removed | It is a case of NE4's test |
| `MD7AfterOneTaskHasMerged*` | The claim's own thread merges | The old case is ND8's test |
| TR4 at a new address | It takes a prompt refusal, and success after `vouch` | The old form fails, so it is a known issue |
| `IsRepairedFromTheStore*` | A member withholds one page, not all | The old test was wrong. It fails, as it needs a copy to finish with a damaged page, which is KA13. The assertions are the same |
| NA1, MF16, `Takeover.MF2*` | No `dissolve`; no later commit; no injected failure | The old forms are in `Cluster.hidden_files` and `Machine.full_archive_takeover` |
| NA5, LD3, MH1, MH2, ME10, ME11, MF4 | Bounds of 3 to 33 s became 60 | The bounds are back. NA5's at first also covered a save and a read, and ran out once, over a takeover, with 14 tests on four cores. It now covers the warning alone, as the old one did |
| NA6 | 15 s became 60 | The warning takes 12 s by design. So `Cluster.settling` needs one try within 15 s, and may repeat it |
| ME6 | Nothing | The old bound was 60 s too |
| BR3 | A timeout of 10 s became 60 | As strict. It has real processes, and its sector stays stuck for good |
| BT2, KC9, KD4, MA4, MA9, MG2, MG4, MG6, MG7, NA4, NA7, NB1 | They ran only in the simulator | The old forms are in `tests/machine` and `tests/cluster` |
| KE3 | The same | Five cuts must still pause saves for under 2 s, but up to three more may not. The old form failed one shaken run of three, at 2.6 s. On 0.3.0 each cut took over 3 s |
| NF7 | A unit test | The old timeout of 10 s failed every shaken run. `Machine.crowd_on_a_chain` has its load, and needs each answer to come in parts. That fails without the fix |
| MF9 | Nothing checked that the mark precedes the first commit | The old form is back. It waits for the mark only if the commit took its whole 0.8 s |
| MF10 | A unit test | It never had another. `Machine.short_archives.mf10*` is new |
| `archive_beside_the_log` | It took any exit code if the archive was behind | It takes only 23 |

Another model ran 85 removed expected failures as they had been, at about 4fe9e470. 79 passed, and NC7's did once it was given 0.3.0. KA4's set-up is now refused, ME9's had a wrong pattern, and TR4's is above.
KC6's still failed, and is listed again. BR3's lost its connection with six tests on three cores, and passed in a second run. That was not traced.

## Leads that were left

- A guest with 800,000 locked ranges held an editor up for 2.4 s. A write that was rolled back still gets `Claimed`.
- Once, rot in the log with a power cut gave exit 19, as the archive had a commit that recovery had cut.
- Once, with a member gone and another's etcd killed, `replace` waited 18 s and the status did not name `vouch`.
- A lone member with a rotten log gives no status by URL.
- `lost --put-back` stops at the first checked-out file. `adopt` exits with 18 if `log` has a subfolder.
- With the server stopped, `user revoke` waited 40 s for a frozen archive.
- `/health` printed a revision's name and account, at ad0ee055.
- On a disk whose reads all fail slowly, a crowd gets a timeout and not the disk's error.
- From reading: a slow standby may give up its store after a large drop.
- A hung read by the archive's scrub holds up a single server's stop, for about the manual's 60 s, while health is good.
- Six updates of one load got `Misuse` for an enclosing update's lock. Whether that load nests them was not checked.
- Also from reading: a takeover's record whose flush failed counts as written at the next try; a standby that never led may count as never archived;
  a crowd may take every thread once a slow sector's first read has failed.
- Not tried: wrong clock rates, quotas, real NFS, fuzzing of handshakes and of a cluster, and power cuts inside a takeover or after `lost`.

## What all the fixes cost

34b6c220 and d1c5948d ran in turn, at peak with no archive, with the server on 8 of 32 cores of a virtual machine:
`bench/scripts/yardstick --objects 5000000 --warmup 12 --seconds 8 --seed 7203 yard`. No answer was wrong. The host withheld CPUs in the first run before.

| | Before | After |
|---|---|---|
| Edit p50 in ms | 4.00, 2.29, 2.23 | 2.42, 2.56, 2.42 |
| Edit p99 in ms | 51.4, 4.85, 4.59 | 6.95, 5.64, 5.11 |
| Server CPU in µs a transaction | 104, 85.4, 85.2 | 92.1, 89.1, 88.2 |
