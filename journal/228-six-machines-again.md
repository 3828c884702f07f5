# 228. The cluster on six machines, again

**Question.** [The last run on six machines](170-a-cluster-on-six-machines.md) lost nothing, but backlogs lasted 37 s or more after a failover, 47,859 transactions ran out of time, and a healthy standby was dropped 21 times.
The cures for [the hot page](191-false-turns.md), and for [catching up and dropping](201-what-a-cluster-adds.md), have run only on one machine and in the simulator. Do they work when each member has its own link and really loses power, and do T18, T19 and T31 then hold?

One machine cannot say. Its members share a link with no limit, so a catch-up fills nothing, and a kill drops no unforced write.
Three servers and three machines for clients, of 8 cores each, are the fewest that can offer the peak, and are what the last run had.

**Plan.** The same experiment, once: waits at half of peak and at peak for a single server, the cluster and the floor, and then one run with faults at three quarters of peak.
