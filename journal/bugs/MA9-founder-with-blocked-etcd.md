# A member whose etcd was blocked was the founder for ever

**Found by** an independent test of the cluster, by a model.

**How it showed.** After a power cut, a founding failed every 10 s, though the other two had every commit and a quorum.

**Cause.** A founder writes through its own voter, and a tie of logs always went to the highest name.

**Fix.** The tie goes first to whoever has failed least often. No rule rests on how it is broken, and the model tries every way.

**Test.** `BlockedEtcd.OfTheFounderLetsAnotherFound`.

**Cost.** None. Service resumes after one failed founding.

**Left.** If that member alone has the longest log, only it may found. The status names its blocked ports. Open them, or stop it and run `vouch`.
