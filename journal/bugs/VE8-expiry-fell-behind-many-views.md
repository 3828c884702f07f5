# With thousands of open views, expiry fell behind

**Found by** an independent test by a model (VE8).

**How it showed.** 16 accounts left a view open after each save of 400 pages. With `--memory 256MiB` the server reached 362 to 472 MiB and went on growing. Only 5 to 13% of the views had expired, and it stayed busy when idle.

**Cause.** A round of expiry took a 64th of one account's views, however large the excess, and the next round awaited its pruning. That pruned a page, walking its whole chain, once for each version that it had lost.

**Fix.** A round takes as large a part of that account's views as the excess is of the old versions' memory. The pages that it releases are pruned once each.

On a busy machine the script saves too slowly to show the bug: it passed before the fix (240 MiB) as well as after (253 MiB). With 1,000 pages in place of 4,000, the chains are longer.
Side by side for 90 s, old versions then grew steadily to 282 MiB before the fix, and stayed at 106 to 122 MiB after it. The peaks in memory were 263 and 245 MiB. Each is one run.

**Tests.** `ManySnapshots.*`.

**Cost.** A user whose views keep very different amounts may lose more of them than had to go.

**What is left.** Nothing brakes commits while old versions are over their limit, so a starved cleaner can still fall behind for a time.
