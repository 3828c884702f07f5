# `can_lose_one` was true while nobody served

**Found by** an independent test of the cluster, by a model.

**How it showed.** During a takeover the status had it beside "nobody serves", in 245 of 7,120 polls.

**Cause.** It asked only that all three were sound and in sync.

**Fix.** It also needs a member that serves.

**Test.** `HandingOver.LetsNoMachineBeLostUntilSomebodyServes`, which fails without the fix.

**Cost.** The metric dips at each takeover.
