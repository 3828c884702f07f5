# VD4: a command on a stopped server trimmed the trail

**Found by** an independent test by a model.

**How it showed.** The server kept more trail than the defaults. `user add`, `rekey`, `archive set` or `cluster init` on its folder removed up to 16 volumes, and exited with 0.

**Cause.** Every store had the server's default limits unless it was given others, and any step of upkeep trims.

**Fix.** A store's trail has no limits. Only the flags of `strake serve` set them, so no present or future command can trim by oversight.
The other steps that such a command takes fold the log into pages, and lose nothing.

**Test.** `StoredTrail.HasNoLimitsUnlessItIsGivenSome`. **Cost.** None.
