# The unbroken cycles and sleeping readers were pauses

**Found by** [a temporary check](awaited-reader-slept-on.md), which left it open whether they were bugs. Those that seeds show are not, but a large crowd [had a real one](KB7-a-deadlock-through-a-relay-went-unseen.md).

**What was done.** Every seed now runs two checkers after each event in the core. `LockChecker` learns from the messages alone what each update relies on, and requires that to be locked and not overwritten.
`WaitChecker` requires each waiter to have a waker, and each cycle a member that is about to look for it.

**Result.** No cycle lacked such a member. The first 4,500 seeds reported five free readers and five waiters with no waker. The readers were behind a certifier between two slices, which wakes them at its last.
The waiters were commits that poll for a page. With those two allowed for, the next 4,500 reported nothing.

Five mistakes were then planted, and each given 300 seeds. The checkers caught four: an unguarded absence, an expected read's lock taken back, a missing search for deadlocks, and the sleeping reader's own bug.
Nothing was reported for a restarted request that gives up a disclosed read's lock.

The workload already checked out files, but never one that another process might drop. One seed in sixteen now does that.
