# XC1. A member's copy left out the oldest part of the trail

**Found by** cluster seed 2004, once [WE4's fix](WE4-a-full-disk-and-a-restart-lost-entries.md) had stopped the seeds from excusing a gap after a full disk. Release 0.5.0 has it, and its manual called it a limit.

**How it showed.** A standby took a copy while its disk was nearly full for a few seconds. It later became the primary, and its trail began late. Every member that then copied from it would have lacked those entries too.

**Cause.** A copy gave the trail at most half of the free room, and dropped the oldest volumes for good to keep to that.

**Fix.** That rule is deleted. The trail is copied like the pages: with no room the copy fails, and is tried again.

**Test.** `Seeds.WithASurveyorKeepItsViewsAndScansExact` fails without it. There is no scripted test, and no independent test has tried the fix.

**Cost.** A member whose disk can hold the pages but not the trail stays out of sync. The check that spares its old store when a copy cannot fit counts only the pages, so it may clear that store in vain.
