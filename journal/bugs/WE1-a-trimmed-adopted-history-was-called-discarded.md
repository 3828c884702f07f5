# A trimmed history that an adoption had ended was called discarded

**Found by** reading, as the rest of [WE1](WE1-the-exporter-called-kept-commits-undone.md).

**How it showed.** Once all of the old history had left the trail, its positions gave `HistoryDiscarded`. The exporter then called kept commits undone.

**Cause.** Only restores recorded the histories that a database came from.

**Fix.** The root lists the last 64 that `adopt` or `force` ended, with the last commit that was kept. Members get the list with their copies, and a backup passes it to the restored accounts.

**Test.** `Python.test_trail_recipes`: `test_so_it_is_for_one_that_an_adoption_ended_even_after_a_restore` fails without it.

**Cost.** Format 7. An adoption under 0.5.0 is not listed.
