# WE1, WE7: the exporter called kept commits undone

**Found by** an independent test by a model, of the fix for VF8.

**How it showed.** Once the trail had trimmed all of an earlier history, the example marked 1,542 kept commits as undone, and skipped entries with no gap. If the server went back to a folder from before a restore, it marked everything, and spun for good.

**Cause.** It took every `HistoryDiscarded` for a verdict on one position. But the server said that of any history that it had no file of, and a connection that has gone back says it of every call.

**Fix.** The accounts list the states that a database was restored from, so the server now says `TrailGap` for those. The exporter searches one history at a time, marks commits only after it has found an earlier one that is kept, and otherwise records a gap. It ends if its connection is of no more use.

**Test.** `Python.test_trail_recipes`: `test_the_exporter_takes_a_history_that_is_trimmed_for_a_gap` and `test_the_exporter_ends_if_the_server_goes_back_to_a_history_that_it_had_left`.

**Cost.** None. Nothing records the histories that `adopt` or `force` ended, so once one is wholly trimmed its positions still get `HistoryDiscarded`.
