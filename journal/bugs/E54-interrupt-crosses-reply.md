# E54: an interrupted call raised, and its transaction carried on

**Found by** a model's independent test of what other tests had only suspected.

**How it showed.** A Python signal handler raised while the reply arrived. A scan then skipped an object, and an `erase`
that had raised was committed.

**Cause.** The wait reported the reply, so the transaction did not fail, and Python then dropped the result.

**Fix.** An interrupted wait fails its transaction whether or not the reply came.

**Tests.** `OwnOutcome.E54AnInterruptedCallFailsItsTransactionEvenIfTheReplyCame` fails without the fix.
`leads/interrupt_crosses_reply.py` was rerun, and holds.

**Cost.** None.
