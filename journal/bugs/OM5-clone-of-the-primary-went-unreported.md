# A clone of the primary went unreported

**Found by** `Cluster.clone.*`, which failed once when a stall made the cloned member the primary.

**How it showed.** `cluster status` had no problem.

**Cause.** Only the other members hear a clone, and the command showed only what the primary had found.

**Fix.** It shows any member's word on clones.

**Test.** `Cluster.clone.of_the_primary_is_reported`, which fails without the fix.

**Cost.** None.
