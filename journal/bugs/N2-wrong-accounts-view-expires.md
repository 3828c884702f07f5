# N2: a guest's older view got another account's younger view expired

**Found by** an independent test of the core, by a model.

**How it showed.** With room for 53,000 old pages, a guest's view needed 53,500, and another account's 35,000 of
those. Both expired. In one account, only the older did.

**Cause.** A version counted only for the newest snapshot that sees it. So the younger view paid for all that the two
shared, and expiring it freed nothing.

**Fix.** A version counts for every account that sees it. Each snapshot keeps a sample of at most 128 of its
versions' commit numbers, which tells how many of them an older state sees (`Snapshots::seen_by`).

**Test.** `StoreSnapshots.N2*` failed without the fix.

**Cost.** Up to 1 KiB for each snapshot. The count is an estimate, so of two accounts that keep nearly the same,
either may give way. Choosing looks at every snapshot for each account that has several views.
