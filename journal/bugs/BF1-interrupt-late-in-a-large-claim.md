# BF1: an interrupt late in a large `claim()` still ended a lost claim's check

**Found by** an independent test of AY1's fix, by a model.

**How it showed.** A signal came in the last two fifths of a Python claim of 100,000 objects. The call raised, and the next save
overwrote another's change, 10 times of 11.

**Cause.** The client looked for an interruption before its last step, which walked every object.

**Fix.** That walk only notes which lost claims the new one will replace. It looks after that, and then takes over in one step.

**Tests.** `Successors.BF1*` and `LostClaim.BF1*`. One fails if the walk ends the lost claim's check, and the other if the look comes before the walk.

**Cost.** A replaced claim's digests stay in memory until either claim is released. A signal between that step
and the return is [BJ1](BJ1-interrupt-drops-a-new-claim.md).
