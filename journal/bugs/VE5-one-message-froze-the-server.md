# One message froze the server

**Found by** an independent test by a model (VE5).

**How it showed.** An account with no grant disclosed a read of a million runs of page 0, and 500,000 trades of that page, in one message. Nobody was served for over 40 s.
An account that could write one file did the same with 4,000 claims of a whole page and one of 150,000 runs, by hanging up.

**Cause.** Each entry of a message cost as much as all that its session held, so a visit to the core took their product. Going through the requests found more of the kind.

| Where | Each entry cost | Now |
|---|---|---|
| A trade, and each lock that a request queues for | A copy of the page's lock | `lock_of` gives a look at it. A lock of over 128 runs is always in an entry, where it can be searched |
| The test of whether more locks fit | A copy, and a merge | The runs of the union are counted by search |
| A fetch that names one page 128 times | A merge | Merges count as steps, so the request goes on in later turns |
| A read or trade of a page with an expected read | A copy of what was still expected | Past 128 runs, the lock is just kept |
| Each run of an expected read that is given up | A move of the lock's later runs | One pass |
| Each old grant that loses its date | A merge into the oldest | One merge for all |
| Taking or releasing a claim | A walk over every interval that it covers | `ClaimedRanges` keeps only each range's ends |
| Each other session with a claim on the page | A walk over all the runs that are wanted | The search skips from one side to the other |
| A dropped file that is named again | A look at all its check-outs | It is passed over |

**Tests.** `ShortVisits.*` and `ClaimTable.*` count steps. Two more compare the new searches with plain sets, on random cases.
The old table did not count the intervals that it walked, so only the original script shows that part failing. The repeated dropped file and the merges of old grants have no test.

**Cost.** None on the ordinary path. A lock of over 128 runs takes an entry even if nobody else comes to its page.

**What is left.** A visit still takes time by the size of its message, which is at most 8 MiB. These products remain, and were only read, not tried:
a session's open updates (4,096) times its unseen changes (4,096); a writer's adopted pages times a holder's open updates; and a reader's pages times those of a commit that locked them and left them alone.
