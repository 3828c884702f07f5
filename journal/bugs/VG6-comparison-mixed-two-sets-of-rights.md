# A comparison read on through a change of rights

**Found by** an independent test by a model.

**How it showed.** A limited account compared two revisions, and lost its right to a file part way. The comparison listed 33,120 of that file's 100,000 changes, with no error.
A grant part way did the same the other way round, with no end of a session.

**Cause.** A comparison of all files leaves out what is forbidden, and each of its requests was judged by the rights of the moment. A view of a revision outlasts its session.

**Fix.** A view keeps the rights that it was anchored with. A lost right fails each view of a revision with `SnapshotExpired`, so `view` runs again.
A client that was cut off never hears that. So the server also refuses to go on with such a comparison in another session, unless it knows that the rights are the same. See [231](../231-one-set-of-rights.md).

**Tests.** `ChangingRights.AComparisonIsRunAgainAfterALostRight`, `AComparisonIsRunAgainThoughItsClientNeverHeardOfTheLoss`, `AComparisonGainsNoFilePartWay`,
`ALostRightEndsAViewOfARevision` and `AViewKeepsTheRightsThatItBeganWith`. All fail without the fix.

**Cost.** An open view no longer gains from a grant. With a library of 0.5.0, a limited account's comparison of all files is run again after a restart, where it used to read on.
