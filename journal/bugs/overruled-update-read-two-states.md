# An overruled update read from two states

**Found by** seed 578 of the simulator, at c8bebc8. It was never released.

**How it showed.** An update read one object twice and got two values. It could not have committed a write.

**Cause.** A notice of a whole page spares the reads that the server has locked, and the client took a read as locked once the server had seen its
disclosure. But the server ignores what an update discloses after it has been overruled. One message said all three things: the disclosure was seen,
the page had changed at commit 25, and the update could read on at 28.

**Fix.** In a message that brings an update's loss, only what an earlier message had seen counts as locked. The server's other ways to
leave a disclosed read unlocked all end the update, and post that before the message counts as seen.

**Tests.** `N12.ANoticeOfAWholePageFailsAReadThatMayHaveBeenDisclosedAfterAnOverruling`. The seed passes at c8bebc8 with this fix alone.
20,000 other seeds had missed it, since the loss must wait in the mailbox while the disclosure arrives.
