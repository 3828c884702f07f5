# An update traded a lock after sending its commit

**Found by** an independent test under load, by a model. It was never released.

**How it showed.** With no fault at all, the server ended sessions with "the client broke the protocol: a transaction went on after its commit".
The commit got `OutcomeUnknown`, and the session's claims were lost. No committed data was lost.

**Cause.** A split's request for a trade crossed the holder's commit, or came while that commit waited. The client traded all the same,
and disclosed that behind the commit. All other news comes from the update's own thread, which is then waiting, so nothing had needed to forbid it.

**Fix.** The client notes that an update's commit has been sent. From then on the update has no news of any kind, and makes no trade.

**Test.** `K1.AnUpdateThatHasSentItsCommitTradesNothing`, which failed without the fix, with that error.

**Cost.** The split waits for the commit.
