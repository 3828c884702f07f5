# KD10: one damaged page stopped every way to copy the rest

**Found by** a reading of the manual, by a model. It is in 0.3.0. **Open in part.**

**How it showed.** `backup` and `dump` both exited with 12. Only `lost --erase`, which changes the database, let anything be copied.

**Cause.** Each ended at the first `Corrupt`.

**Fix.** A dump goes on, writes a line of type `lost` for each loss, and exits with 23, as does its load. After a failure in an index it goes a leaf at a time.
A file whose name is lost gets a stand-in. A damaged branch, or the loss of an index's name, still keeps sound keys out, which the line says.

**Test.** `Machine.dump_of_damage.*`, all four of which fail without the fix. The expected failure could never have passed, since it looked for plain text in base64.

**Cost.** A new type of line, which 0.3.0 refuses.

**Rejected.** A partial backup. A restore applies states after a revision as commits, and no commit can make a page damaged, so lost objects would pass for erased ones.

**Open** (`KD10_one_damaged_page_stops_all`). If the page of check-outs is damaged at a start, all saves fail. Any object may be checked out, so letting its save pass could be a wrong answer.
A fix needs a second copy of that page, and was not tried.
