# V7: tests that missed their fix, or that a stall could fail

**Found by** an independent check of the tests, by a model. It took fixes out piece by piece, and stopped all of a test's
processes for 6.5 or 9 s.

| Test | What was wrong | Now |
|---|---|---|
| `DroppedFile.AC7ADropThatIsRolledBackErasesNothing` | It dropped in an inner update, which is a transaction of its own, so nothing was rolled back | It uses a savepoint |
| `LostClaim.BF1*` | It passed if the client looked for an interruption before its walk | A second test runs inside that look |
| The tests of AC1 | None had damage that only a later file than the next covers | One does |
| `StoreSlowBadSector.AS2FoldingDoesNotTryItAgain` | It allowed a failed read for compaction, but that read was the start's, which warms the cache | It allows none |
| `LostClaim.AP3*` | It no longer showed that the session lives on | It counts sessions |
| `remove_rules.py` | Its first removal did not compile, and it left S7 out | All 41 removals are caught |
| Most tests in `tests/operations` | If a stall made the fixture's update run again, it kept the ids of the first run | Each run begins a new list |
| Five of `Machine.leases` | A stall of 6 s rightly ends a session on a slow link | A failure after a measured stall is a skip |

**Left as it is.** `remove_rules.py --check` does not compile its removals. No test fails if compaction tries a slow bad
sector again when it rebuilds a slab's few uncached images.
