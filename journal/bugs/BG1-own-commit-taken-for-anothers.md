# BG1: a connection's own commit caused a false `ClaimLost`

**Found by** the simulator, in seed 200032589, one of 100,000, and on the real programs by an independent test of the core, by a model (BH5).

**How it showed.** One thread claimed an object while another's commit to it was on its way. The session ended before that was
answered. The commit then took effect, and the claim's save got `ClaimLost`, though nobody else had written. Nothing was lost.

**Cause.** A new claim waits for such commits before it reads its objects, but took the end of the session for an answer.

**Fix.** A claim that is lost before that read is taken again. The new grant waits for whatever the old session has in the log.

**Wrong guess.** That the checker's rule for `ClaimLost`, which was new, was at fault.

**Test.** `LostClaim.BG1*`, which failed before.

**Cost.** If that happens four times in one call, `claim` throws `Unavailable`. It used to return a claim that was already lost.
