# A client could crash as it connected

**Found by** [the check of the release](../93-checking-the-release.md), by a model. It was in `c702c609`, and never released.

**How it showed.** Three scripts that connect thousands of times lost their client. Six processes that connected in a loop all died of
a segmentation fault within 25 s.

**Cause.** `TlsLink::start` started its first line before it had stored it, so a tick on the reactor's thread could use a null pointer.

**Fix.** `9ff28e8a` starts the line last.

**Test.** `Machine.tick_at_start` slows the starting thread at each allocation, and crashes without the fix. With the fix, the same six processes made 9,884 connections, and the three scripts hold.

**Cost.** None.
