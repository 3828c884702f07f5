# Nothing listed or removed an ended check-out

**Found by** an independent test by a model (WG4). It was never released.

**How it showed.** The record of a forgotten check-out took its share of the 3 MiB for good, unless its account checked the same things out and in. That of a dropped file also refused the account's `revert`.

**Cause.** The records had no command. And the rule refused every write to what they cover, though a file that does not exist has nobody's work in it.

**Fix.** `strake check-out list --ended` and `strake check-out purge`. A commit that brings a dropped file back is not refused, unless it also dropped it. The record then covers the file again.
A second `forget` could have been the purge, but a script that repeats itself would then end the protection unseen.

**Tests.** `KeptCheckOuts.CommandsListAndPurgeWhatIsKeptOfEndedOnes` and `EndedCheckOut.ItLetsADroppedFileBeBroughtBackAndThenCoversItAgain`. Both failed without the fix. The second replaces a test that expected the refusal.

**Cost.** Two additions to the protocol, which a server of 0.5.0 refuses. The format is unchanged.
