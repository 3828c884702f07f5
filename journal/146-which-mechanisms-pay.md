# 146. Which mechanisms against contention pay

## The problem

A study of 0.4.0 found seven mechanisms whose removal, all together, changed no rate. A review also doubted reservations. Each has a price in code, and relays alone have had five bugs. So each was switched off by itself, and was to go unless something showed its gain.

## Method

[146-switches.patch](146-switches.patch) applies to "Make a lock that nobody contends for nearly free". `STRAKE_LAB` names what is off. The machine was a shared Xeon, with 2 cores for the server and 5 for the clients. Other work made waits noisy, so trust only large differences.
Each figure is one run, and no answer was wrong in any.

| Name | Command, after `bench/scripts/yardstick` |
|---|---|
| Hot | `--force-ms 1 'hot --seconds 3 one-object turns-near roll-up after-burst'` |
| Overload | `--objects 3000000 --clients 500 --force-ms 0.35 --load 1.5 --warmup 3 --seconds 6 'CASE --view-share 0.1 --checks 1 --check-rate 50000'`, which offers about 2.5 times what gets done |
| Far | The same for `keys --far-ms 30`, with 2 million objects, 400 clients and `--load 0.3` |
| Simulated | The 126 tests of `rules_test` on waits, reruns, turns and splits |

## Results

| Off | Hot: `turns-near`, `roll-up` a second | Overload: edits a second; rerun | Simulated | Decision |
|---|---|---|---|---|
| Nothing | 399, 196; 393, 196 | `tangle` 2,165; 2.8%. `keys` 2,550, 2,676, 2,569; 10-13% | | |
| A rerun's lock on what it lost | 395, 191 | `tangle` 2,240; 2.5% | All pass | **Deleted.** A reservation or a turn takes that lock |
| The gate's line for openers | Not run | Not run by itself. Every run here is without it | Only its own test needed it | Deleted, and then [restored](147-one-admission-control.md#what-two-cores-hid): it acts only with more workers |
| Fourth runs lock before they read | 352, 189 | `tangle` 2,321; 3.3% | All pass | **Restricted:** see below |
| Relays | 400, 195 | `tangle` 2,226; 3.5% | Ten writers of one object, beside ten readers that think for 3 ms, do **292** a second in place of 1,085 | Kept |
| Standing aside when doomed | 311, 174 | `tangle` 2,118; 2.9% | A crowd that queues for two locks saves **nothing**, where it must save over 37 | Kept |
| A reader let past upkeep | | `keys` 2,571; 11% | The split loses, and its leaf stays at 43 KB | Kept |
| Splits skip the workers' backlog | | `keys` **2,442, 2,396, 1,628** | | Kept. The earlier study had not tried it on `keys` |
| Reservations | 373, 198. `one-object` p99 394 ms, against 25 and 30 | `tangle` 2,169; 2.9% | A rerun takes 12 round trips in place of 1 | Kept. In Far, edits took 6.5 round trips without them, against 4.5 |
| The client's back-off | 395, 190 | | All pass | Kept. It is also the pause between tries at a server that is unavailable |

Relays changed nothing in `storm` (edit p99 8.3 and 7.9 with them, 8.3 and 8.3 without), nor in `yard` with forces of 3 ms (31, 31; 32, 32). In neither is an object near its capacity, which is what they are for. They had no test of that, and now have one.

## The one that did harm

From its fourth run, an update locked each object before reading it. That is what keeps an update from starving when its cached read keeps changing, though no test showed so.
But from 30 ms away, 40 lookups then take over a second. All that time it holds its locks, with a grace that has doubled to as much as 0.9 s. So it lost again, and each near writer in its way waited out that grace.
Those writers held the busy leaf's header as they waited, the split waited for them, and everyone else waited for the split.

| Far | Near edits: p99, ms | Far edits done a second, of 120 |
|---|---|---|
| As it was | 1,208, 738, 1,544 | 32, 47, 44 |
| Never lock first | 94, 294 | 85, 61 |
| **Only once it has lost the time of 100 round trips** | 285, 235, 361 | 58, 65, 57 |

The last keeps the guard against starving: a near update still locks first at its fourth run, and a far one after 3 s. `LateReruns` tests both.

## Wrong guesses

- That most of the seven would go. One did. The study had looked at rates in traffic where the others hardly act.
- That the split of the busy leaf was what distant clients broke. The status showed it waiting for commits that were themselves waiting, for 0.5 to 0.9 s, at their own teams' objects.
