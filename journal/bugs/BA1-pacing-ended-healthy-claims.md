# BA1: colleagues on the same line ended a healthy editor's claim

**Found by** an independent test of [AK3's second fix](AK3-claim-outlasts-a-queue.md), by a model. That fix caused it, and is in no release.

**How it showed.** On a line of 4 Mbit/s, an editor with a claim read 5 MB, and 30 colleagues began to read. The server ended the
editor's session in 13 of 20 runs, and in none of 20 before that fix. A fall from 10 Mbit/s to 256 kbit/s did so in 10 of 10.

**Cause.** The lease ran from when bytes were written to the socket, where up to 1.5 s of them waited. When the editor's share
of the line fell, they needed over 9 s.

**Wrong guess.** That only a rare collapse of a link would do this. Others' ordinary traffic is enough.

**Fix.** The pacing is undone.

**Test.** `Machine.leases.ba1_*`, which fails with the pacing.

**Cost.** AK3 is open again, and AT3 affects sessions with claims again.
