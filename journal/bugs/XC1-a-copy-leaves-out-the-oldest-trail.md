# XC1. A member's copy leaves out the oldest part of the trail

**Open.** Release 0.5.0 has it, and its manual calls it a limit.

**Found by** cluster seed 2004 at afa240c0, where [WE4's fix](WE4-a-full-disk-and-a-restart-lost-entries.md) had stopped the seeds from excusing a gap after a full disk.

**How it showed.** A standby took a copy while its disk was nearly full for a few seconds. It later became the primary, and its trail began late. Any member that then copied from it would lack those entries too.

**Cause.** `CopySink::make_room_in_trail` gives the trail at most half of the free room, and drops the oldest volumes for good to keep to that.

**What was tried.** 9921f7fb deleted that rule, so that a copy with no room for the trail fails and is tried again. The seed then passed. But a standby whose disk holds the pages and not the trail never returned:
`BestCopy.LD5IsTakenByAFullStandbyOnceItFits` took 52 copies in a minute. That is worse than a short trail, which readers are told of, so it was undone.
The cluster's seeds again excuse a gap after a full disk, as they did before WE4's fix.

**Still to try.** Let the member fetch the volumes that it left out once it has room, as it mends a damaged page from another member.

**Test.** None yet. To see it, remove that excuse from `ClusterFault::fill_disk`, and run cluster seeds.

**A lead.** At 9921f7fb, and only there, `strake-sim --cluster 372000612` ends with a damaged page on a member that is forced to serve alone, just after it had mended two others. It was one seed in about 4,000. That member's page file had rotted earlier in the run, and nothing had read the page since. So the audit probably asks too much of a forced member, but the page was not followed.
