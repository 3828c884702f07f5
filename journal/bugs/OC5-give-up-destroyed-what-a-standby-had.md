# OC5: `lost --give-up` destroyed a page that a standby could read

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A page that was set aside read again on one member. After a switchover `lost` called it unreadable, and `--give-up` destroyed it.

**Cause.** The primary read only its own disk for such a page.

**Fix.** It asks the other members, as for any damaged page. The request names the commit that set the page aside.

**Test.** `Cluster.set_aside_pages.after_a_switchover`, which fails without the fix.

**Cost.** A byte in the members' protocol, and a round trip for each such page. A member that does not answer in 2 s counts as unable to read it, so that it cannot stop backups.
