# A member that hung in recovery blocked the founding

**Found by** an independent test of the cluster, by a model.

**How it showed.** After a power cut, one member started on a disk that hung. The status named no command, and `vouch` did not help.

**Cause.** A founding invited every member that was vouched for, and then waited for each to know its log.

**Fix.** It invites only those that know it. Two that are vouched for were always enough, so the model is unchanged. The status names the member, and `vouch`.

**Test.** `HungDisk.InRecoveryLeavesTheOtherTwoToBeVouchedFor`, which fails without the fix.

**Cost.** None.
