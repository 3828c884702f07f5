# A request for ids was refused while the log grew

**Found by** two rule tests, which failed once the simulator ran the server's own log driver.

**How it showed.** `create` got "the server is overloaded" from an idle server. Nothing was lost.

**Cause.** A grant of ids is a record of the log. If the log's next file was not made yet, a commit waited but a grant was refused at once.
The two tests had passed with one block to spare.

**Fix.** Grants wait in the committer, for as long as a throttled commit lets others queue behind it.

**Tests.** `ManyUploads.AB3SmallOnesThatFitOneCommitNeedNoOther` and `R3ThoseThatAreRolledBack*` failed without it, by chance.
`ManyUploads.TheirIdsWaitForTheLogToGrow` stalls the making of that file.
