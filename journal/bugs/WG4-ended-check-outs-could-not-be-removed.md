# Nothing listed or removed an ended check-out

**Found by** an independent test by a model (WG4). It was never released.

**How it showed.** The record of a forgotten check-out took its share of the 3 MiB for good, unless its account checked the same things out and in. That of a dropped file also refused the account's `revert`.

**Cause.** The records had no command.

**Fix.** `strake check-out list --ended` and `strake check-out purge`. The refusal names that.
A second `forget` could have been the purge, but a script that repeats itself would then end the protection unseen.

**Tests.** `KeptCheckOuts.CommandsListAndPurgeWhatIsKeptOfEndedOnes`, which failed without the fix, and `EndedCheckOut.TheRefusalNamesAWayOutEvenForADroppedFile`.

**What failed.** At first a commit that brought a dropped file back was let through. An independent test by a model broke that twice. An update could revert and then write an old draft (XA2),
and `revert --in-parts` passed its first part and was refused the rest (XA1). The server cannot tell a revert's writes from a draft's, so it refuses both again.

**Cost.** Two additions to the protocol, which a server of 0.5.0 refuses. The format is unchanged.
