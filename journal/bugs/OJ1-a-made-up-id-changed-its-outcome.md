# OJ1: a made-up id changed its outcome

**Found by** an independent test of [OF3's fix](OF3-a-mistyped-session-changed-an-outcome.md), by a model.

**How it showed.** An id with two matching wrong digits, or a bare count, was called aborted, and then committed.

**Cause.** Verdicts go by an id's count, and nothing checked the rest of it.

**Fix.** The rest is a [keyed hash of the count](../113-ids-that-can-be-checked.md), and an id whose hash is wrong gets `Misuse`.

**Tests.** `Machine.made_up_ids.*`, `Cluster.releases.a_successor_tells_issued_ids_from_made_up_ones` and `StoreLedger.ND6*`.
