# CC10: a restart or a failover forced a whole copy

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** A standby that had missed 20 MB got a whole copy once the others restarted. A failover began a copy again.

**Cause.** Only a running primary kept log for a standby, and only the primary sent copies.

**Fix.** Every member keeps the log that another lacks, across restarts. A copy comes from the other standby if it can, and has nothing to do with terms. See [entry 57](../57-a-store-that-follows.md).

**Tests.** `Copies`.

**What is left.** A copy begins again if its own source fails.
