# W2: a save under a lost claim overwrote another's edit

**Found by** an earlier independent test, by a model.

**How it showed.** In the guide's example of a long edit, A's connection was reset, B wrote the object, and A saved over
it. Neither got an error.

**Cause.** A claim ended with its session, and only a program that called `held()` could notice.

**Fix.** The client keeps a digest of each claimed object, as read under the claim or as its own commits left it. A
commit that changes an object of a lost claim compares what it has read and locked with the digest, and throws
`ClaimLost` if they differ. An own commit that went unanswered is settled first, or a colleague who undid it would be
missed. An object that was changed and changed back counts as unchanged.

**Tests.** Five `LostClaim.W2...` tests failed before the fix, and a sixth guards against a false `ClaimLost`. The
guide's steps were rerun from Python on a real server, through a relay that reset the connection, and gave `ClaimLost`.

**Cost.** A claim reads its objects twice, and keeps about 100 bytes for each in the client.

**Why the simulator missed it.** Its save was an ordinary update, which is serializable whatever draft it came from. The
worker now compares what its save replaced with its draft, and a tenth of the plans strain claims. With the check taken
out, seeds 0-799 report 216 overwritten edits.

**Not taken.** The unreleased work took lost claims again in the background. That needs a state machine, and makes
`held()` true again.
