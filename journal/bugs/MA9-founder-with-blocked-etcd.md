# A member whose etcd was blocked was the founder for ever

**Found by** an independent test of the cluster, by a model.

**How it showed.** After a power cut, a founding failed every 10 s, though the other two had every commit and a quorum.

**Cause.** A founder writes through its own voter, and a tie of logs always went to the highest name.

**Fix.** The tie goes first to whoever has failed least often. No rule rests on how it is broken, and the model tries every way.

**Test.** `BlockedEtcd.OfTheFounderLetsAnotherFound`.

**Cost.** None. Service resumes after one failed founding.

**Second fix.** If that member alone has the longest log, only it may found, and nobody served. It now creates the register
[through the others' voters](KE3-cut-link-stopped-saves.md). To let a shorter log found would have been unsafe beside one old disk. `BlockedEtcd.OfTheOnlyOne*` shows it.
