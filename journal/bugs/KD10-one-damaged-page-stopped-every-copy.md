# KD10: one damaged page stopped every way to copy the rest

**Found by** a reading of the manual, by a model. It is in 0.3.0.

**How it showed.** `backup` and `dump` both exited with 12. Only `lost --erase`, which changes the database, let anything be copied.

**Cause.** Each ended at the first `Corrupt`.

**Fix.** A dump goes on, writes a line of type `lost` for each loss, and exits with 23, as does its load. After a failure in an index it goes a leaf at a time.
A file whose name is lost gets a stand-in. A damaged branch still keeps sound keys out, which the line says.

**Test.** `Machine.dump_of_damage.*`, all four of which fail without the fix. The expected failure could never have passed, since it looked for plain text in base64.

**Cost.** A new type of line, which 0.3.0 refuses.

**Rejected.** A partial backup. A restore applies states after a revision as commits, and no commit can make a page damaged, so lost objects would pass for erased ones.

## The page of check-outs

If it was damaged at a start, all saves failed, since any object might be checked out.

**Fix.** Each start and checkpoint copies the page's image to `state/check-outs`, if it has changed. A read that fails takes that copy, and the page is stored anew.
The copy names its commit, so an old or torn one is ignored, and it needs no reserved room. If both are lost, saves are refused as before.

**Rejected.** A second page, which one fold would put into the same sector. Letting only saves to new files pass, which helps nobody.

**Test.** `Machine.unread_check_outs.saves_go_on*`, which fails without the fix. Two older tests now remove the copy, to reach the refusal.

**Cost.** Up to 4 MiB of `state`, and two more forces in a checkpoint after check-outs have changed.
