# A clone took its original's links and vote

**Found by** an independent test of the cluster, by a model.

**How it showed.** A copy of a standby's machine started at another IP address. The original lost its seat in etcd, and a takeover then waited for `vouch`.

**Cause.** A member believed only what came from another's own address, but sent to whoever had last called in that name.

**Fix.** Each process draws a number, and gives it both when it calls and when it answers. A member sends only to the caller whose number it has heard at that member's address. So a clone hears nobody and asks for no seat, even while its original is down. The status names it while both run.

**Test.** `Cluster.clone.*`, whose earlier form was an expected failure.

**Cost.** A member that restarts hears another only once that one has reached it too.
