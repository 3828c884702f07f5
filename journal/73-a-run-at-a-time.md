# A run of pages at a time, and an indexer that does not wait

**Problem.** Each page of a commit cost the core an entry in a table of callbacks and two visits to the copy table. Each copy cost the notifier a latch and a record
of 80 bytes. In a profile of `tangle`, the store of that record was the indexer's largest row, with a sixth of its samples. And [every commit waits for the indexer](72-what-binds-tangle.md).

| Commit | Change |
|---|---|
| fa90efa | The copy table counts a page's certifiers, 64 pages in a step, so the core keeps an entry only where a callback went out. A holder gets all its notices for a run under one latch, in 24 bytes for one range. Runs are prefetched 16 at a time. The log's thread does not wait for a busy indexer |
| e8504d2 | What a visitor leaves parked is run by the next worker to pass. A session that is called back no longer gives way: traces of `keys` had shown writers outwaiting leases, since answers stood behind parked messages |
| c1b00dd | A forced group is parked like a message, and the indexer runs nobody's messages. One with a leading part is not parked, since a flush must find the next part |
| c523ade | A run's bits for cached pages are an array of their own, so a commit scans 8 bytes for each holder and not 24 |
| 7f4dc79 | A step's slots in the lock table are looked up together first |

**What each gains by itself is not known.** With the first two and some work on reading pages, `tangle` completed 94% at 216 µs in one run, against 72-84% at about 245 [in another sitting](44-six-kinds-of-day-again.md).
The last three were not timed on a quiet machine, in `yard` either. On the shared one, the same build's CPU for a transaction varied twofold within the hour.

**A wrong guess.** We compacted the new array by dropping its zeros, but a notice of a whole page can leave an entry with no page. The rules' tests passed, and the simulator failed within 13 seeds.

In 500 seeds, a page was contested twice at once 4,533 times, a holder got several notices at once 2,270 times, and a parked message was hastened 108 times. In 250, a group was parked 959 times.
