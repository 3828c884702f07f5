# KB13: a mark that was not written was acknowledged

**Found by** a reading of the code, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** With two in sync, a standby's `state` had no room to rename its mark. The primary was lost and the standby's last group
rotted. It took that for a torn write, and a truthful `vouch` dropped a confirmed commit.

**Cause.** `move_mark` ignored the failure, so as not to stop the erases that make room. A single server rewrites its root instead,
but a member's root says what is durable, which a marked group is not yet.

**Fix.** A member keeps one block, `state/log-end`, and writes the address there when it cannot rename. If it has neither, the group waits.

**Test.** `RottedLog.KB13*`.

**Cost.** 4 KiB, and two more forces when a member opens its store.
