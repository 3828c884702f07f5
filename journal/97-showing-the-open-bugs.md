# Showing the open bugs

**Problem.** The known issues of 0.3.0 listed 15 bugs, while independent tests and readings, by models, had found about 100. The list is now [in the manual](../docs/known-issues.md),
and each bug that a model could repeat has a test in `tests/known`.

Some of those tests stand in for something that is too rare or too old to wait for:

| | Stand-in |
|---|---|
| KA21 | Two restores are given the same random numbers |
| KD16 | The dump is written by the test, as 0.2.0 would have written it |
| LB1 | A seed of the simulator. Any change to the code can send it elsewhere, so its passing proves no fix |
| MF14 | The test puts a rehearsal's history in the live archive, as 0.3.0 would have |
| KA5, KA8 | A copy of the folder, adopted as current, plays a volume's snapshot |

## Two that had been only suspected or unexplained

- **KD12 repeats.** With one standby stopped and the other on a disk of 200 MB, commits of 9 MB hung in about two runs of three. Seven smaller sizes did not, nor did any with three members running.
- **KE3** needs the cut link to be between the primary and a standby that leads etcd. That stopped saves for 2.2 to 3.1 s. Other single links cost up to 0.2 s, and a deaf primary 1.2 s.

## Those that did not repeat at first

All of this ran on 0.3.0, on four cores of a shared machine.

| | What was tried |
|---|---|
| LB4 | Nothing further. An independent test had not seen it again in two million commits |
| KD1, KD2, KD3, KD8 | `keys` with 600 clients, offered five times what it carried, held 550 to 930 edits a second for 30 s, against 800 before. The collapses were seen at full size, which these cores cannot run. The other profiles, a cluster and a slow disk were not tried |
| KB8 | Two shaken survivors gave a backup up in one run of nine, too seldom for a test. KD4's test shows the takeovers behind it |
| KD15 | Only etcd 3.4 could be installed |
| KE4 | A split under a reader of a cached key, after 48 patterns of earlier use; a rerun beside the scanner of a file that only its first run wrote. Neither conflicted. A scan after a lookup was not tried |
| KE11 | 100 calls of `strake_connect` to a frozen server were cancelled, in a release build. The slowest returned in 0.05 s |
| LE4 | Queues of 0 to 2,000 keys of 200 to 1,024 bytes, in batches of 1 to 5,000, rising and falling, with one or four consumers. Finding the head never took over 7 pages, and did not grow |

## A second try, by other routes

| | Result |
|---|---|
| KE4 | It repeats if the update has already asked the server for something, and then reads the key from a tracked leaf |
| LE4 | It repeats if each consumer exits before its background merges have run. Finding the head then took 1,705 pages after 40 batches |
| KE11 | 100 more calls were cancelled, half by closing their database. The slowest took 0.049 s, as the library looks every 0.05 s. The promise holds in a release build, so this is no longer listed |
| KB8 | A backup beside three writers outlasted 30 switchovers. It was stopped during each |
| KD15 | conda-forge still offered only etcd 3.4 |

## A third try at overload

None of it failed surely, so there is still no test. It ran at c88319a6 on four cores of a machine whose load was 50 to 170, and like runs differed twofold.
The profiles had 400,000 objects, and ran for 8 to 20 s. Rates are edits a second.

| | What was tried | Done |
|---|---|---|
| KD1 | `keys`, with 200 or 600 clients and a tenth 40 or 100 ms away, offered 600 and then 4,000 | 300 to 400 either way |
| | 20 to 200 clients append 1 to 12 keys of 900 bytes, flat out, with a tenth 100 ms to 1 s away | One run with 100 clients, 12 keys and 300 ms fell from about 180 to between 0 and 72. Three like it did no less than with all near, and other runs were as mixed |
| KD2 | `yard` on a cluster, with 300 clients, offered 200, 1,200 and 12,000; and bursts of eight times 200 | 200, 1,200 and 2,000, with no takeover. A burst drained in a second |
| KD3 | `tangle` and `roam`, offered 12,000, with 50 clients and then 1,000 or 600 | From 400 to 600, and from 400 to 310 |
| KD8 | `yard` and `tangle` with forces of 100 ms, offered two or three times what they carried, and then 12,000 | From 540 to 600, and from 210 to 210. The first collapse took six minutes, and [may have been the machine's](56-slack-for-the-cleaner.md) |
| LB4 | Nothing further, as it has no known trigger | |

What is left of KB17 and KD16 has no test either. A try at rot in receipts, which are filed only after 65,536 commits, had not ended after nine minutes on those cores.

## Three tests that could pass by luck

| | Why | Now |
|---|---|---|
| Q6 | Inferred: a quiet machine kept the pause under 0.25 s | The server may work for 0.1 s of CPU during one wait. It took 0.63 |
| KC6 | Quick readers took their replies as they were made: 125 MiB | Their links are slow: 234 MiB |
| U4, on a full disk | The page file had grown ahead, so there was room to fold: 130 MiB | The test cuts that room off, as the simulator's does: over 430 MiB |

## Found too late for a fix

Independent tests by models found the first four at e61af0fd. No fix has been tried. The causes are from reading.

| | Cause |
|---|---|
| OH1 | A history is dated only when it first comes to an archive, and not when it takes that back |
| OH3 | `pair_anew` removes all the halves in `pages` before those in `state`, so a kill leaves counts that differ |
| OH4 | A stop that a signal began gives up its handlers before it asks whether the log was removed |
| OJ1 | An ordinal depends only on the difference of session and sequence, and the ledger also looks a raw sequence up among the ordinals |
| OL3 | [Another test](bugs/OG3-a-joiner-took-a-bare-mount-point.md) met it. The command waits 500 ms for the other members, and does not say who was late |

[Entry 96](96-weakened-tests-and-promises.md) has the tests that had been loosened.
