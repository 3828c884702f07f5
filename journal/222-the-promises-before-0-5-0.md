# 222. The promises before 0.5.0

A model that wrote none of the code, but for the one fix below, ran the real programs under faults and checked what their clients recorded. **They lost no commit, gave no wrong read, and neither crashed nor hung.**
It found [one wrong answer in a restored trail](#finds), which is fixed. [Entry 217](217-the-promises-again.md) and entry 215 had left rights, restored trails, compression and release builds out of such runs, so these aimed at them.

## What is promised, and how it was checked

The server's final verdicts give each key's history. Every record of a client is judged against that.

| Promise | Check |
|---|---|
| P1, P7: acknowledged work survives | Each acknowledged update has the verdict `committed`. Every member, as the primary, gives the same audit |
| P2, P3, P6: strict serializability | Every attempt, even one that aborts, read one state that lay between its start and its end. Counters in idle caches show an outlived lease |
| P4: free within 10 s | A holder of a claim is stopped or killed, and a rival asks until it gets it. The longest was 8.1 s |
| P5: one verdict | Verdicts asked under load, and of each member afterwards, equal the final ones. Only an update's last run takes effect |
| An old or empty disk | A member catches up. A single server, and `strake user add`, must refuse it, and go on once the right disk is back |
| Claims and check-outs | Nobody else writes under one. Three accounts save one more than they read up to 3 s earlier, while check-outs are broken. The saved values must be 1, 2, 3 and so on |
| Revisions | Views, comparisons and reverts equal the history at that commit. None that expires goes early |
| Rights | Grants and groups change all the time. Between one command's return and the next one's start, reads, scans, histories, revisions, claims and commits must all pass, or all be denied. In the trail's order, each commit had its right |
| The trail | Each commit has one entry, with its account, label and objects. Every member's trail, exporters' pages, a limited account's part, `history` and resumed watches equal it |
| Standbys, `cache_folder`, compression | Such readers are judged as any other. Distant ones are behind a relay of 20 ms and 50 Mbit/s |
| Backups and the archive | Each backup, from a standby or not, restores its commit's state and trail. The archive reaches the last commit, and any earlier one |

## The soak

Each run lasted 110 to 240 s, on three or six CPUs of a very busy machine. Each server had a network namespace and a mock disk that can lose power.

| | One server | Three |
|---|---|---|
| Runs | 5 | 13 |
| Faults: kills, pauses, partitions, resets, power cuts, and slow, full or failing disks | 638 | 1,335 |
| Of those, old disks; empty ones | 31; 28 | 30; 47 |
| Commits; attempts that failed | 50,022; 9,280 | 174,637; 18,447 |
| Updates of unknown outcome, settled afterwards | 599 | 1,213 |
| Views; those that preferred a standby | 149,079; 10,359 | 655,418; 14,509 |
| Starts with a `cache_folder` | 1,301 | 3,392 |
| Distant scans; those that were compressed | 218; 216 | 582; 569 |
| Views of revisions; comparisons; expiries | 3,733; 560; 242 | 13,967; 3,711; 744 |
| Changes of rights; calls that had to be denied | 830; 19,439 | 2,204; 59,943 |
| Entries of the trail read by exporters | 370,943 | 1,279,286 |
| Long edits saved; refused with `ClaimLost` | 2,640; 333 | 8,962; 1,213 |
| Commits that had read 20,000 pages | 0 | 366 |
| Restores audited, with their trails | 52 | 124 |

| Commit | Runs | Anomalies |
|---|---|---|
| `69f236e7`, "Fill a slow link with bytes that do not compress" | 6 | The first two finds, and one that we put down to the harness |
| `4c8ff38f`, the fix of the trail. The C++ clients' library was a few commits older | 4 | 0 |
| `481562df`, "Report no gap at a passed file whose header was torn". One run had AddressSanitizer and UBSan in the servers and C++ clients | 3 | 0 |
| `a8dc37bd`, "Wait for no founder that has given up its founding" | 3 | 0 |
| `bb1fb74d`, "Report no gap at a file that is just beginning after a passed one" | 2 | 0 |

**Controls.** The checker caught all 29 kinds of anomaly that we put in a cluster's record. Sixteen kinds are new. `strake-bench` reported one bit that another client changed under it.

## At peak

`yard` with 2,000 clients and `--load 1`, on 2 million objects. The cluster's disks were mocks. Other work kept the load average at 130 for the first two runs and 215 for the others, so these say nothing of speed.

| Commit | Faults | Edits acknowledged | A second | Failed or unfinished transactions | Wrong, audit included |
|---|---|---|---|---|---|
| `4c8ff38f` | One server: two kills, and a pause of 2 s | 220,810 | 4,013 | 0 | 0 |
| `4c8ff38f` | Three: the primary killed twice and frozen, a standby emptied, a switchover | 320,135 | 3,976 | 821 | 0 |
| `bb1fb74d` | One server, likewise | 191,663 | 3,524 | 244,861 | 0 |
| `bb1fb74d` | Three: the primary killed twice and frozen | 141,852 | 2,261 | 829,844 | 0 |

So the last commit was offered peak, and did not carry it on that machine. Both clusters missed the script's limit for getting back to normal waits.

## The last changes

| Change | Trial | Result |
|---|---|---|
| An update that outgrows its pages first commits their owners | A limited account grew 700,000 objects. Between the two commits came a kill, a switchover or `ungrant`, or the second was refused. Then two restores | All or nothing each time. What the connection wrote next was readable by the right account |
| A distant client is overdue a round trip later | It was stopped with a cached page, at 0 to 400 ms | The writer waited 0.50 s at most. One queued behind it waited up to 0.29 s, where it had waited 0.05 |
| The archive's fence and reader | The primary was paused 58 times, and 29 successors were killed in taking over. Nine files were each damaged in eight ways, from the first block on | Every restore of the soak was whole. `verify` named all 72 damages, and each restore failed or was whole |

## Finds

| Find | State |
|---|---|
| A restored trail said "all accounts are renewed" where an account had been added. Each archive file begins with the whole set of accounts, and one that began at a takeover or a backup folded in the changes that were still waiting. Of several, all but the last would be missing from the trail. The accounts themselves were right | Fixed in "Keep waiting changes to accounts out of an archive file's first set". They now follow in their groups, so the format is the same. `ArchivedTrail` fails without it |
| After `ungrant`, a running program could read its own unchanged copy in a view of a revision. No byte was fetched | Fixed meanwhile in "Serve no old copy to an account that may have lost its right" |
| Seed 8100119 with `--archive --cluster` restored short, with or without the first fix | Fixed in "Replace the archive's end before the files that it speaks of" |
| A standby that was paused across a handover once logged that its archive "is not the folder that the primary writes". It probably took the old primary's queued messages for new ones | Left. The alarm passed by itself, and the restores were whole |

Two alarms were the harness's. It swapped a single server's disk under a running `strake user`, which ended a nineteenth run. And once the members listed other revisions or check-outs than the first audit had.
A revision had probably expired in between, but we did not confirm that. It did not recur once the audit waited for expiries, with the same seed or any other.

## Slow to be whole

Entry 217 had a cluster that took 13 s to report itself whole. This time the status was recorded while we waited. Of 236 rounds, ten took over 7 s, and none over 12.4.

| Rounds | The status said |
|---|---|
| 6 | An old or empty member had no open database. It was taking a copy, which took 6 to 9 s |
| 3 | A standby was behind, or "far slower than the other". All were with sanitizers |
| 1 | Two members' etcds had no seat. The primary went on for 10 s, and then all founded etcd anew, with nobody serving for about 2 s |

After 31 rounds of partitions alone, of up to 14 s each, the longest was 4.8 s. So that case did not recur, and is still unexplained.

## Not checked

- Most bounds in "Who waits for whom", and the pauses that the cluster's page gives.
- Clients that live through a restore, `force`, `vouch`, `dissolve` or a replaced member. Damaged pages, and a trail past its limits.
- The trail's entries for indexes against what was written. Rights to indexes, and `add` alone.
- A trail restored from an archive that skipped some log between two commits. By the code, the whole set still stands in for any changes to accounts there.
- C, C#, Windows, ThreadSanitizer, separate machines, and real loss of power.

The programs are not kept in the project.
