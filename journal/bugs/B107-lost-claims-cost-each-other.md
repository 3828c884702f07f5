# Each lost claim made the others dearer

**Found by** an independent test by a model.

**How it showed.** `held()` and `release()` of a lost claim cost ten times as much on a connection that had lost ten times as many.

**Cause.** Each looked through all the connection's claims for new losses.

**Fix.** A loss is noted when it happens: for all claims as the session ends, or for the one that is given up.

**Test.** `LostClaim.AskingAboutOneOrReleasingItVisitsNoOther`. With its counter in the old loop, 300 claims took 136,050 visits.

**Cost.** None.
