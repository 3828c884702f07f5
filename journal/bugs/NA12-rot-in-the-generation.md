# NA12: rot in `generation` locked a dissolved cluster's clients out

**Found by** an independent test of damaged files, by a model.

**How it showed.** After one byte was flipped, the cluster's URL passed the server over as old. Both `verify` and health were good.

**Cause.** The file has no checksum, and its first digits were taken for the number.

**Fix.** `descent` has the generation too, with a checksum, and the greater counts. `verify` refuses either file if it cannot be read whole.

**Test.** `Cluster.rotten_generation_locks_clients_out`, which now asks for both the report and the service.

**What it cannot see.** A folder that 0.3.0 dissolved has no second copy, so only `verify` tells.
