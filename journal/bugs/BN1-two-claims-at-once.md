# BN1: threads that claimed an object again at once got a false `ClaimLost`

**Found by** an independent test of the core, by a model. The fix of BF1 caused it.

**How it showed.** After a restart, four threads of one connection each claimed an object again and saved it. 95 of 12,000 saves were
refused, though their claims were held. Nothing was lost.

**Cause.** A lost claim remembered one successor. A second claim replaced the first there just before the first took over.

**Fix.** It remembers all of them, and its check ends when any takes over.

**Tests.** `Successors.BN1*`, which both failed before, as did the first script.

**Cost.** 8 more bytes for each claimed object, and an allocation for each that is claimed again while its lost claim lives.
