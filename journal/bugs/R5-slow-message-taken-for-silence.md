# R5: a message that took longer than the timeout to send was taken for silence

**Found by** an independent test of the clients, by a model.

**How it showed.** During a save of 250 KB at 48 kbit/s, `held()` gave a healthy claim away. A save whose part outlasted
the timeout could not finish.

**Cause.** A wait saw progress only in whole answers.

**Fix.** The link reports each receipt that comes while messages wait for it. A request that is among them has its
timeout from then. Requests that have left are not affected, so others' traffic cannot prolong a wait for ever.

**Test.** `OnAVerySlowLink.R5...` fails without the fix. The first case was rerun, and holds.

**Cost.** On a slow link, a call may last longer than the timeout while its request is being sent.
