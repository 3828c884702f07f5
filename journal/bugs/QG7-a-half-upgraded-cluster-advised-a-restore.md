# QG7: a half-upgraded cluster advised a restore

**Found by** an independent test that upgraded one member at a time, by a model.

**How it showed.** The status of the first upgraded member said that nobody served and offered `strake restore`, while the other two served.

**Cause.** A member that refused a link for its version counted as one that did not answer. Only the log said why.

**Fix.** Such members are listed in the status. While there is one, the problem is that the releases differ, and no other command is advised.

**Tests.** `MembersReleases.ThatCannotWorkTogetherAreNotTakenForLost`.
