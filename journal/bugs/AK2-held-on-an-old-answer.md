# AK2: `held()` was true on the word of an answer that was 41 s old

**Found by** an independent test of T1's fix, by a model. That fix caused it.

**How it showed.** A's question waited behind a large reply in a slow relay. The server restarted and B claimed the
object. A's `held()` then returned true.

**Cause.** F5's fix took any answer once the timeout had passed. Since T1's, the wait for it has no bound.

**Fix.** An answer that took over five eighths of the session's lease is never taken, and the question is asked again.

**Test.** `LostClaim.AK2*` fails without the fix. Its first draft did not: the connection's close arrived with the answer.

**Cost.** While every round trip takes over 5 s, `held()` cannot say true. At first it waited without end: see AP3.

**What cannot be had.** Where a round trip is longer than the read lease, every answer is older than the server's promise
to keep the claim. True then means that it was held during the call, within the last 5 s. The guide now says so.
