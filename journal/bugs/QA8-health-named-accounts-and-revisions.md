# QA8: `/health` named accounts and revisions

**Found by** an independent test, by a model.

**How it showed.** It has no password, and printed the largest revision with its account, and any damaged revision.

**Cause.** It repeated the problems of the status word for word.

**Fix.** Problems quote whatever users have named, and `/health` leaves out all from the first quote to the last. Printing only a count would have been surer, but a server that waits for its archive has no status, and says why only there and in its log.

**Test.** `Machine.health.names_of_accounts_and_revisions_are_only_in_the_status` and the one after it, which fail on 0.4.0.
