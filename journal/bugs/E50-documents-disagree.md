# E50: the documents disagreed

**Found by** a comparison of the requirements, the manual and the headers, by a model.

**How it showed.** In 20 places one page stated without exception what another qualified.

**Cause.** Each exception was written where it was met, and nobody went back to the promise. Many were bugs.

**Fix.** Bugs were fixed in the code, under their own labels. What takes a feature or speed, or cannot be had on one
server, is in the README's limits. P1 to P6 are word for word as they were.

| | Subject | How it was settled |
|---|---|---|
| 1 | Loss of acknowledged work | W5, W6, W11 and E23. S4 now says which damage is repaired, which refuses the start, and that a damaged page is never served. The README has what still looks like a power cut |
| 2 | Old disks | W7, D1 and D2. The README has the rollbacks and copies that one server cannot notice |
| 3 | A definite answer | "For ever" is now "until a restore". The promises say what a history is |
| 4 | Ids | W4. The guide and the README link to the odds that remain |
| 5 | Locking | The README says that it is not strictly two-phase. The architecture explains overruling, and `view.hpp` says that a scan can lose |
| 6 | Uncommitted data | An upload is a series of commits of hidden objects, so nothing is undone. The architecture says so, and the README says that an abandoned one takes disk |
| 7 | Scale | The README gives 32 GB of 600, and 100 machines of 999 |
| 8 | Memory | A bug: U4 |
| 9 | S6 | Unchanged. U1, U3, U7 and E21 fixed the pools and most of the distant reader's cost, and the README says that a writer still waits a round trip. The verdicts are a bug: E48 |
| 10 | Bounds on waits | E30 and E33. The promises now give the pace of callbacks, and what bounds a queue and the waits for the cleaner and the archive |
| 11 | Different objects and keys | E39 and E40. The guide names escalation and equal hashes. Splits are a bug: U5 |
| 12 | Watch delay | The server sends news within 192 ms, and delivery comes on top. The README gives the 214 ms |
| 13 | When errors are thrown | The guide names the errors that no rerun can help. `update`'s own comment says when an id dies |
| 14 | An exception means no commit | W18 and E54. In Python the exception's cause is an `OutcomeUnknown` with the id |
| 15 | Prefetch | The guide has the header's rule, and Python's page refers to it |
| 16 | Full disk | E22 and E38. The failures page links to the room that is kept, and the README says that it can run out. The changelog gives the 4 GiB |
| 17 | Page file size | The changelog now says 1.5 times the peak, besides old versions. Twice the live bytes is what it shrinks to after erasing |
| 18 | Time of day | W16. Only `restore --until` a time goes by it, and the assumptions say so |
| 19 | Encryption | The security page and the README except the metrics port |
| 20 | Small differences | A page's row is 15 bytes, and 16 were measured. The log is 3 GiB throughout. An upgrade takes no dump. `Denied` is about a key |
| | Sizing | It has a row for `state`. E22 moved the journal's margin there from the log |
| | "3.5 times that peak" | The README says that it was one run, that others gave 2.5 and 4, and that all predate the fixes |

## The stated assumptions

| Now | Assumptions |
|---|---|
| Fixed, or narrowed by a fix | The archive's last 0.1 s (E51), its gaps (W15) and its lost end (C3, W11). Writes to a damaged page (W5). Revocations (W17) and ids (W4) after a restore. A broken claim (W2). An interrupted commit (W18). Wide scan locks (E40). An update's memory (E44). 512 restarts (E38). Checks that starve writers (E33). A hot object's queue (E30). Secrets in a backup (E19). One account's use of the pools (U3). Forks (L1) |
| Bugs of their own | A small `--memory` (U4), verdicts (E48), splits (U5) |
| Beyond one server, and in the README | A lost disk with no sound archive (E51). Damage that looks like a tear (W6). A disk that is rolled back (W7). What a restore discards (W4). A disk that stays full (E22). A link that collapses (E26) |
| Features or speed, and in the README | A standby. Overruling. Scale. Stalls at four times peak. Distant clients. Rights for single objects. Encryption on disk and of the metrics. Abandoned uploads |
| Of clocks, disks and networks | In `docs/internals/testing.md`. Nothing can hold without them |
| The rest | Documented behaviour, such as reruns, `reread` and dangling names. Asking for an outcome aborts an undecided transaction, but its id has 40 random bits |

**Tests.** None: this is prose, and it was checked by reading it against the code and the other files here. The known
test compared two words of two pages, passed after the change, and was deleted.

**Cost.** None.
