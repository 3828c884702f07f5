# KA11: a save under a forgotten check-out replaced another's edit

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** An administrator forgot Ana's check-out, Ben edited the part, and Ana's save, which did not call `require_check_out`, went through.

**Cause.** Only the server knew of a check-out, and `forget` leaves it nothing.

**Fix.** A connection keeps the check-outs that it has taken, and each commit names those that may cover its writes. The server refuses it if one is gone, unless it
remembers that one's check-in. So a check-out that a restore or `lost --erase` took away is caught too. Checking in ends that, and so does checking out again, for what that covers.
A number that comes twice in `required` has this weaker meaning, so the protocol's number and the stored format stay.

**Tests.** Seven `ForgottenCheckOut.KA11*`, of which six failed before. The other guards a check-in by another tool.

**Not taken.** Storing a mark for each forgotten check-out: it needs a bound, past which saves would be silent again. Plainly requiring each check-out: a check-in from another tool
would then refuse the first tool's saves.

**Cost.** The server remembers up to 100,000 check-ins, in memory. So if another tool checks in and the server then restarts, the first tool gets a needless `ClaimLost`.
The client does not know an object's file, so after a file's check-out is forgotten one unrelated commit gets `Conflict`. A check-out that may overlap one of the connection's own takes a round trip more.
