# NE4, OE3: a copy made in two passes is refused

**Found by** an independent test of [NC1's fix](ME9-old-pages-at-an-upgrade.md), which caused it, by a model. It is open.

**How it shows.** `adopt --current` refuses a whole copy, because an earlier pass left a pair file in `pages` alone.

**Cause.** The numbers in those files are random, so an old `pages` cannot be told from an old `state`, which would lose commits unseen.

**The fix that was undone.** The numbers rose, and a copy passed if its `state` was the later and every page could be read. Another independent test, by a model,
then had the `pages` of a rehearsal adopted and served (OE3). Counts do not order two histories, and an adopted one keeps the salt, so its images can pass for the original's.
That wrong answer is worse than the refusal.

**Left to try.** Accept only a `pages` that has `state`'s own number beside lower ones. That covers two passes, but not older pages that lack nothing.

**Test.** `Machine.pages_of_another_history`, for OE3.
