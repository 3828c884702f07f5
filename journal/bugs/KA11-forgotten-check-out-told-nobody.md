# KA11: a save under a forgotten check-out replaced another's edit

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** An administrator forgot Ana's check-out, Ben edited the part, and Ana's save, which did not call `require_check_out`, went through.

**Cause.** Only the server knew of a check-out, and `forget` leaves it nothing.

**Fix.** A connection keeps the check-outs that it has taken, and each commit names those that may cover its writes. The server refuses it if one
has been forgotten, which it knows from a stored mark. After a restore the client lists the check-outs, and takes those that are gone as lost. Checking in ends that, and so does checking out again, for what that covers.
A number that comes twice in `required` has this weaker meaning, so the protocol's number stays. [MD1](MD1-checked-in-check-out-refused-saves.md) has a first version that was wrong.

**Tests.** Seven `ForgottenCheckOut.KA11*`, of which six failed before. The other guards a check-in by another tool.

**Not taken.** Plainly requiring each check-out: a check-in from another tool
would then refuse the first tool's saves.

**Cost.** Only the latest 4,096 marks are kept. If `lost --erase` gives up the page of check-outs, only saves that require one are told.
The client does not know an object's file, so after a file's check-out is forgotten one unrelated commit gets `Conflict`. A check-out that repeats one of the connection's own takes a round trip more.
