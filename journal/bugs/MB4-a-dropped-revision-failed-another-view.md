# Dropping a revision failed the view that was compared with it

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** A step of `changes` threw `SnapshotExpired`, and so did every later read of the view of the present. The header promises `NotFound`.

**Cause.** The server's refusal does not say which of the two states has gone, and the client blamed the view that had asked.

**Fix.** The client looks the revision up again, by its id. Only if it is still there does the user's view fail. The messages of an expiry now name a drop as a possible reason.

**Test.** `RevisionRules.ADropEndsAComparisonButNotTheViewOfThePresent`, which failed without the fix.

**Cost.** One round trip, after such a refusal.
