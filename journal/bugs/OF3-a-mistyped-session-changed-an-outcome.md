# OF3: a wrong digit in an id's session changed its outcome

**Found by** an independent test of [ND6's fix](ND6-a-mistyped-id-changed-its-outcome.md), by a model.

**How it showed.** The id was called aborted, and then committed once the neighbouring session had committed with the same count.

**Cause.** Sessions are consecutive, and an id's count did not depend on its session.

**Fix.** The session is added to the sequence, so a wrong digit in either moves the count as far.

**Test.** `Machine.mistyped_id.in_its_session`.
