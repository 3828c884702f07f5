# E10: a failed allocation sent replies to the wrong calls

**Found by** an independent test of threads and system calls, by a model.

**How it showed.** After one `bad_alloc` in `watch`, an update committed 15 times and threw `Unavailable`.

**Cause.** A message was counted and then not sent, and both ends number messages by counting. A reply of the wrong kind
became `Unavailable`, which is rerun.

**Fix.** Any exception while a message is composed, sent or taken in breaks the connection: nothing more passes, and the
session ends at the next wait or tick. It does not end at once, since callers still refer to it. A reply of the wrong
kind ends it too. A commit that may have been sent is in doubt. The new sweep also crashed in `WriteSet::roll_back`
after an allocation failed within a write, so such a failure now fails the transaction.

**Tests.** `OwnOutcome.E10AReplyOfTheWrongKindEndsTheSession` failed before the fix. `tests/allocation` fails each
allocation of several calls in turn, once and lastingly. Its `E10...` sweeps also failed before, though partly through
faults of the harness, since mended. `system/replies_out_of_step.py` was rerun, and holds.

**Cost.** A lack of memory can cost the session, and so its claims.
