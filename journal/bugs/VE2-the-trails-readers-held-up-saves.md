# VE2, VR3: readers of the trail held up saves

**Found by** an independent test by a model, and a model's review.

**How it showed.** With 1,000 watches resuming from 50 MB back, a save that needed the disk took 15 s.

**Cause.** Listings, comparisons and sizes shared one queue with the page reads of edits.

**Fix.** They go to the threads of scans, and take turns at the disk as those do. A listing reads at most 2 MiB, and not 8, so that scans wait less behind it. `position()` needs no disk, and goes with the inquiries.

**Test.** `BulkReplies.WaitTheirTurnAtTheDisk`.

**Cost.** A catching up through entries that do not concern it takes four times as many round trips, and is slower on a busy server.
