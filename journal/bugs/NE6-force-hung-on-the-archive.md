# `force` hung on the archive

**Found by** an independent test of the cluster, by a model.

**How it showed.** The archive's server was lost with two members. `force --anyway` hung, and left a folder that was no longer a member's.

**Cause.** It shared a step with `cluster init`, which asks the archive whether the disk is old. By then `force` has begun a new history, of which the archive knows nothing.

**Fix.** Only `init` asks. Without `--anyway`, `force` gives its own check of the archive 20 s, and then refuses with nothing changed.

**Tests.** `Cluster.force_beside_a_hung_archive.*`, of which the first was an expected failure.

**Cost.** An archive that is slower than that needs `--anyway`.
