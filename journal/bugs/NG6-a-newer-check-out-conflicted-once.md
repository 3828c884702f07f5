# NG6: a save under another tool's newer check-out got `Conflict`

**Found by** an independent test of the fixes of check-outs, by a model.

**How it showed.** The connection's own check-out had been forgotten. A single attempt that required the newer one failed.

**Cause.** The client looked up what the newer one covers only once it knew of the loss, which it learned from that refusal.

**Fix.** It looks whenever another of its check-outs may cover the save, and keeps the answer, since a check-out's cover never changes.

**Test.** `Machine.newer_check_out_of_another_tool.*`, which failed before.

**Cost.** One listing for each check-out of another connection that such a save requires.

**Not taken.** Learning the file of every written page first would be simpler. But that takes a forced round trip for each extent, in saves that have lost nothing.
So a single attempt that writes elsewhere still gets one `Conflict` after a file's check-out is forgotten.

**Open** (`Known.NG6*`). So does one whose newer check-out is of a file. The first fix learned the pages' files then too, and that part is undone:
an independent test, by a model, found a save of 200 files that had lost nothing and took 201 round trips (OF2). `Machine.overlapping_check_outs.*` shows that.
