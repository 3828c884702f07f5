# A writer's wait stays its own

**Problem.** A certifier holds back new readers. While it awaited one client 40 ms away, every near reader of a popular object waited too.
In `hot tenth-far`, near edits' p99 was 34 ms, against 3 with nobody far. The method is in [entry 45](45-a-rerun-wins.md), with mock forces of 0.2 to 0.25 ms.

**Decision.** A certifier lets near readers pass from when it meets a far holder, or has waited 4 ms, until all that it then awaited are done. The 4 ms cover
thinkers, silent caches and paced callbacks too, which distance does not show. It relents only once, so it outwaits at most two sets of readers. Far readers never pass.
Neither does a far writer's relay hold back near readers. And a far client retains nothing near others' writes, without first having to be slow to answer.
A client is far if neither end has seen a round trip under 10 ms.

| `tenth-far` | Near p99, ms | Far p99 | Far edits rerun |
|---|---|---|---|
| Nobody far | 2.9, 3.0 | | |
| Before | 34 | 218 | 0.4% |
| All but the passing | 44 | 377 | 0.6% |
| **As kept** | 5.2, 14 | 310, 361 | 0.3-0.5% |
| Also, near writers overrule far first attempts at once (dc4f10a) | 2.8 | 587 | 4.3% |

**T17 is missed.** What is left is the writers themselves: near 1% of all edits await a far reader, which is just where p99 lies.
The last row removes that, but it breaks the manual's promise that an update is safe for 30 ms and a round trip from each lock, so fa608c6 took it out.
That commit also took out a rule that an older first attempt loses a deadlock to a rerun, which was never timed alone.

The last row was run on two shared cores. Two more runs there began with a second or two of p99 from 250 to 570 ms, and then had mostly 3 to 5. A third never settled in its 4 s.
We took the start for each far client's first callback, and so a far update now retains nothing there from the outset. That was not timed alone, and the third run's cause was not found.

**Its cost.** A reader that passes and then writes the same object loses. An overloaded `tangle` had 560 deadlocks with passing and 211 without, and 0.036 reruns an edit against 0.033.

`stall` at half of peak had an edit p99 of 3.9 ms, against `yard`'s 4.2. No hot edit waited over 41 ms, and all 195 thinkers saved.
