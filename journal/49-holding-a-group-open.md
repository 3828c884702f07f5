# Holding a group open

**Problem.** A lock is handed on when its holder's group is durable, which is just when a busy log begins the next. So the next writer always missed that one, and a turn took two groups.

**Decision.** If two or more writers queue behind a commit, the log does not begin a group that would be under way when the first of them is due. It waits for one group's time at most,
and for one queue at a time. Handing the lock on before the force is ruled out, since every read must return a committed version.

| Writes a second | Idle log | Busy log, before | Busy log, now | Others' p50 on it, before and now |
|---|---|---|---|---|
| Forces of 2 ms | 209 | 119 | 204 | 7.3, 8.0 ms |
| Forces of 10 ms | 45 | 25 | 46 | 84, 69 ms |

The second row is this change by itself. The method is in [entry 45](45-a-rerun-wins.md).

**T26 is missed for near clients.** A group is [two forces](40-one-log.md), so one object cannot take more than half of a write for each force. With forces of 2 ms:

| Round trip, ms | Writes a second | Of one for each round trip and force | and for each round trip and group |
|---|---|---|---|
| 0.1 | 209 | 44% | 86% |
| 2 | 142 | 57% | 85% |
| 30 | 28 | 90% | 95% |
