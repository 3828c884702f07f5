# One cut link stopped saves for over 3 s

**Found by** an independent test of the cluster, by a model.

**How it showed.** The manual says about 1 s.

**Cause.** The cut lay between the primary and etcd's leader. The primary's voter then had no leader, so it could not drop that standby. It waited 2 s for etcd, and a takeover followed.

**Fix.** A swap that has had no answer for 0.1 s is also sent to the other members, who pass it to their voters and answer with the register. To the rules that is
a late or repeated request, which they already allow. Such an answer never counts as a member's first reading of the register, except for its founder.

**Test.** `BlockedEtcd.OfThePrimaryHardlyDelaysTheDropOfAStandby`. Three simulated faults that keep a member from swapping now drop these messages too, so that they still do.

**Cost.** None.
