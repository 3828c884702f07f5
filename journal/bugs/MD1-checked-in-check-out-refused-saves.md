# MD1, MD8, MD10: flaws in the first fix for forgotten check-outs

**Found by** an independent test of this release's fixes, by a model. None was released.

**How it showed.** A check-out that another tool had checked in gave `ClaimLost` after a restart, or past 512 of them. Each check-out beside a file's fetched the whole
table. And checking out a file, unawares, excused the draft of an object in it.

**Cause.** [KA11](KA11-forgotten-check-out-told-nobody.md) took a check-out that was gone as forgotten, unless the server remembered its check-in, which it did only in
memory.

**Fix.** The server stores the opposite: a mark for each forgotten one. A check-out lists the table only if it repeats an object or file of the connection's own, and
only then excuses a loss that is not yet known. The check-in of a broken one leaves a mark too, since another tool may make it.

**Test.** `ForgottenCheckOut.MD*`.

**Cost.** Up to 4,096 marks of 33 bytes on the page of check-outs. 0.3.0 would list them as empty check-outs.
