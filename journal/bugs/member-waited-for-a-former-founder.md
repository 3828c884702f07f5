# A cluster never founded etcd anew, though all three members were running

**Found by** the simulator: `strake-sim --cluster 91029543`, at 69f236e7.

**How it showed.** With no fault left, nobody served, and each member waited for "the members to found etcd anew". No data was lost.

**Cause.** A founder created the register but never heard so. It gave up, and then joined that same etcd through the one member that had read it. That member died first, which ended the quorum.
The third took the founding to be alive, because its founder reported the same number. The founder had a failure to its name, so it left the next founding to the third.

**Fix.** A founding is alive only while its founder still proposes it, or has read its register.

**Test.** `F15.NobodyWaitsForAFounderThatHasGivenUpAndJoinedAgain`, which never recovers without the fix.
