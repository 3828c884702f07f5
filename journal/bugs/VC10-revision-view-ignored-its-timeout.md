# A revision's view ignored its timeout

**Found by** an independent test by a model. It is in 0.5.0.

**How it showed.** On a link that broke before each reply was whole, a read with a timeout of 2 s was still waiting after 30 s and 188 sessions.

**Cause.** Each new session, each rejoining and each repeat of the request took a new deadline.

**Fix.** A request has one `Patience`, as other repeated requests have, and its rejoinings use that.

**Tests.** `ReadingOn.AReadOnALinkThatKeepsBreakingEndsAtItsTimeout` and `ReadingOn.SoDoesAComparison`. Both failed without the fix.

**Cost.** The time for which a request waited on a dead server now counts against its timeout.
