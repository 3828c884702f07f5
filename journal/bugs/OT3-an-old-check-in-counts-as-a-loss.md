# OT3: an old check-in counts as a loss

**Found by** a model's comparison of the manual with 0.3.0's. [MG1's fix](MG1-no-mark-passed-for-a-check-in.md) caused it, and had it listed as a limit. **Open.**

**How it shows.** Another tool checks in a connection's check-out. After 4,096 more such check-ins, that connection's save gets a needless `ClaimLost`.

**Cause.** The server cannot tell a connection that sleeps from one that has died, so it never knows when a mark may go. It keeps a ring.

**Worked through, and not built.**

| Idea | Why not |
|---|---|
| Keep every mark | The page has 1 MiB to spare, and past that no check-out could be taken |
| Store losses instead, which are rare | That was MD1's design. A restore or a lost page then hides a loss |
| Tell the connection at the check-in | It misses the one that sleeps, which is what check-outs are for |
| Give each check-out a second transaction id, which its check-in commits | Verdicts last for good, so this would be whole. It needs two receipts in one commit, and a new message |
