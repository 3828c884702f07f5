# E8: an id that had committed was taken for a second commit

**Found by** an independent test of views, ids and verdicts, by a model.

**How it showed.** `update` with a used id lost its answer, returned its result, and had written nothing.

**Cause.** The client remembered only aborted ids, and took the verdict on the first use for its own.

**Fix.** It keeps the ids that are still free to commit, and takes one out as its commit is sent. Any other id gives
`Misuse` or `Unavailable` before a commit.

**Tests.** Both `OwnOutcome.E8...` tests failed before the fix. `views/id_used_twice.py` was rerun, and holds.

**Cost.** An id from `new_transaction_id()` that is never used stays in the client's memory until its session ends.
