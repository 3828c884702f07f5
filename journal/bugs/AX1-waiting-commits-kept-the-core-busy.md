# AX1: commits that waited for their pages kept the core busy

**Found by** a model's reading of AA7's fix, which caused it, and then shown on a real server.

**How it showed.** 10,000 patches to pages that were not in memory were sent to a disk of 200 reads a second. The core's
thread was 97% busy, and a bystander's round trip took 17 ms instead of under 1.

**Cause.** Each waiting commit asked the store again every millisecond.

**Fix.** They take turns, 64 in each millisecond (`core/polling`). In the same case the core is 17% busy, and the round
trip takes 2.4 ms on a loaded machine.

**Test.** `ColdPage.AX1*` counts the tries of 1,000 such commits: 98,000 in 0.1 s without the fix.

**Cost.** A commit learns that its page is ready up to a millisecond later for each 64 that wait: 0.16 s among 10,000.

**Left as it is.** Such commits do not get others refused as overload after 1 s, as those that wait for the log do. One
slow sector would then refuse everybody's commits, or everybody's patches, which is AA7 or AL1 again. They are bounded all
the same: by the room for waiting commits, and by the limits on each session's transactions.
