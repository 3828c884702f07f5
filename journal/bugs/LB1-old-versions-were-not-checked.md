# LB1: a copy spread rot in a revision's page

**Found by** cluster seed 71909832, in an independent test of the archive, by a model, which also guessed the cause.

**How it showed.** A page rotted on one member, and another copied its store. Both mended the present version. The version that a
revision kept was lost with the third member.

**Cause.** The scrub, and the check before a copy, skipped a page that was known to be damaged, and its kept versions with it.

**Fix.** They skip only its present image. The check also waits until a checkpoint names the mended images, since a copy goes by the checkpoint.

**Test.** `StoreRevisionRot.LB1*`. The seed passes too, but other changes have reshuffled it. It costs nothing.
