# ND6: a mistyped id changed its outcome

**Found by** an independent test of [KC9's fix](KC9-one-id-gave-away-the-next.md), which caused it, by a model.

**How it showed.** An id with one wrong digit was called aborted, and then committed once the real one had.

**Cause.** Verdicts go by an id's count. A wrong digit left that as it was, or gave a near one, which another attempt had.

**Fix.** The count and the random bits are multiplied by an odd constant. It was searched for so that any one wrong digit moves the count by over 2^31.

**Tests.** `Machine.mistyped_id`, and `StoreLedger.ND6*`, which tries every digit.

**Cost.** One multiplication. An id is as hard to guess as before.

**What it cannot see.** Any other made-up id hits a real count by a chance of one in 2^36 for each of the session's commits, and someone who knows the constant can make one that does.
