# A restarted tool saved an old draft once its check-out had ended

**Found by** an independent test by a model. The manual listed it as a limit.

**How it showed.** After `forget`, or `break` and a check-in by another connection, Ana's restarted tool overwrote Ben's edit. It did not call `require_check_out`.

**Cause.** The server threw the record away, and only the connection that had taken the check-out knew of it.

**Fix.** The server keeps what such a check-out covered: [journal 241](../241-ended-check-outs-are-kept.md).

**Test.** `EndedCheckOut.*`. Six of the first nine failed without the fix. The others guard what it must not keep.

**Cost.** The account's plain saves to those objects get `ClaimLost` until it checks them out and in again, whether or not anyone changed them. A check-out that a restore undid is still known only to its connection.
