# The gate on two sets of CPUs

**Problem.** `.ci/run` took 33 minutes on 32 cores, about half of it on idle CPUs, since its stages ran in turn. `nice` did not keep up to 64 compilers
away from tests that hold real leases. Tests that failed now and then had kept work off main five times. [31](31-the-gate.md) has the design that this replaces.

## Sharing out the CPUs

| Option | Verdict |
|---|---|
| Stages in turn, with `nice` | What there was. The server's cleaner runs at nice 8, so it hardly outranked a compiler |
| One `ctest` for each stage, under `taskset` | CTest keeps its `-j` to the end. A stage of five minutes could not take over the CPUs that the other half had just left. Not built |
| One `ctest` over all three builds | The names collide, and its `-j` is as fixed. Not built |
| **A queue of our own, fed by `ctest --show-only=json-v1`** | Chosen. It must judge tests as CTest does, so `Gate.scheduling_and_verdicts` compares the two, and a property that it does not know fails the gate |

A timed test keeps the CPUs that it began with, since the server sizes its threads by them. Only compilers and the like are moved.

**One queue, but five companies.** A free mix would pack best. But cluster members, which count as dead after 200 ms, have never run beside
sanitized programs or tests that fill disks, and a false alarm costs more than a minute. So unlike tests never overlap, at the price of four short drains.
For the same reason a test of `Machine` still counts for two CPUs, though 99 sampled tests passed at one. A cluster test, which uses half a CPU on average, went from three to two.

The whole gate had not yet been timed when this was written.

## Less work

| Change | Gain by itself |
|---|---|
| Twenty files of the product to a unit, from ten | The product at `-O3` took 13.1 CPU-minutes, on two CPUs with no cache. At ten it had taken 21, but that is the sum of Ninja's times with 32 compilers at once, so the gain by itself is smaller and not known |
| ccache, with `base_dir` at the checkout. The tests of `pip` and `FetchContent` set it to their own folder | Whatever has not changed: 95% of units hit in a second checkout |
| clang-tidy skips a unit that has passed | From 5.5 to 0.3 s for the smallest unit, which is the only one timed. All of them take about 3,300 s |
| New build folders on tmpfs | Not measured. They are mounted in the checkout, in the gate's own namespace: under `/dev/shm` the relative paths, and so the cache's keys, would differ with the clone |

Twenty and not sixteen, since each unit is then two of the old ones, and can lack no `#include` that they had. Names can still clash: two aliases did within minutes, unseen in folders that had cached ten. Lint finds those, since it makes each target one unit. The tests stay at ten, because one of their units takes
three minutes under AddressSanitizer.

clang-tidy's key is the text of every included file, and not the preprocessed text, which lacks the `NOLINT` comments.

`-Og` for the tests' own files under sanitizers was **not taken**. It would save about 1,200 s of compiling, on a cold cache only. What it adds to 11,000 s of
sanitized tests, in every run, was not measured.

Only files that differ from `main` are compiled alone. All of them would add about 2,000 s to a cold run.

## The stuck sector

`Machine.refusal_beside_a_slow_sector` failed 2 to 9% of shaken runs. Its fault held the first place that was read, which was sometimes the page with the names of files.
The fault now takes places. One test has the damaged page stuck, and one has warming stuck, and each checks by the read's size that it met the reader that it means.
Each passed 100 of 100 shaken runs.

The first mark lay in the exact middle of 1 MiB, where two chunks meet, so it was stored nowhere whole. A known bug's test then "failed as expected" for that reason.

**The product's bug.** A commit is refused only on a survey of space that was made while no other thread was in a step of maintenance. Compaction and folding both read inside a step.

| Option | Verdict |
|---|---|
| Read before the step, as mending does | It changes when each victim is picked, on full disks too, and a fold does not know its pages until it has begun |
| Leave the step during the read | A second thread would then find no room, and conclude that none can be made, while the reader was about to make some. It could also spend the reserve of slabs |
| **A reader stays in its step, but does not count as moving room.** Others may survey, and nothing more | Chosen. No job runs at any other time than before |

`StoreSlowRead.*` fails without it, for compaction and for folding. A save that only compaction could make room for still waits for the read, as do saves at the cleaner's limit (AS3).
