# A store that follows

**Problem.** The [cluster of 02f84ef](unreleased/38-a-cluster-of-three.md) had a log pipeline and a page store of its own. It had to move onto a store with marks,
parity and accounts, by the design of [entry 34](34-the-cluster-meets-one-servers-rules.md), without slowing a single server. Rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| One pipeline for both? | `ReplicatedLog` stands beside the single server's path, and shares its writer, reader, recovery and `Space` | "A single server is a set of one". It would put a mutex and a queue on the default path |
| Where does the durable address go? | In the header's field for the history, which nothing read, under a new seed | A longer header. Every reader of released logs would need two sizes |
| Where does a checkpoint keep the term? | In the root | A journal entry. Only the last one matters |
| How is a doubt saved before the disk changes? | The store throws, the member saves, and it opens the store again | A callback from recovery, which would save from a second thread |
| Who sends a copy? | The receiver chooses, and prefers the other standby | The primary, as before. A failover then began the copy again (CC10) |
| What is a checked copy (F17)? | The sender reads its journal and log before the first piece | Keeping both stores until the new one opens, which takes twice the disk |
| A primary's log has rotted (CC9) | It is mended in place, since the logs are the same byte for byte | Handing over. The successor would then send it a whole copy |
| Which version mends a page (CC13)? | The very one that the reader wants, and the reader waits | The peer's newest, as before, which an older snapshot cannot use |
| Which standby is slow (CC11)? | One that is late after *both* others have forced | See below |

## Departures from entry 34

- **A later header whose durable address is past a break sets no doubt.** A standby that catches up forces several groups at once, and each says that the one before is
  durable, which it is, elsewhere. An ordinary power cut would have put that disk in doubt, and `vouch` would have refused it. The mark and the root remain.
- **A standby's room is a credit that it can be asked to raise.** Files grow only when something is refused, so a credit alone would never admit a large commit. The primary
  passes on what waits, and the standby runs `Space::check` on it. At first that went only with the heartbeat, and a script showed gaps of 30 to 36 ms. It now goes at once.
- **A credit is not quite a promise.** With 2 of 20 sizes of object, the last standby refused a group that it had offered room for, and every commit hung. It now takes whatever
  fits in its log. It also waits a second before it refuses an erase, after a script saw one refused that would have fitted.
- `StorageFull` does not name the standby. A full standby is readmitted as soon as it keeps up, and a doubling probation stands in for "a second's worth of log to spare".
- If `state` has no room for the mark's new name, the group counts without it. A single server falls back on the root, which on a member may not pass the durable point.

## A wrong guess

Slowness was first the wait after the primary's force, tallied for each standby and then compared. On a busy machine the primary dropped each standby in turn for 8 s: both were often
late, and their tallies ended at different times. Measured from when both others have forced, a stall of the whole machine counts against nobody. The same
tally kept a standby out for 5 s after one long wait.

## Left open

- A copy begins again if its *source* fails. Rot in pages or receipts that the source has not noticed is copied. Both are mended when found, but nothing scrubs.
- The hold of a group for a lock's next writer (`store/handover.hpp`) never begins on a member, since the writer does not wait for durability there.
