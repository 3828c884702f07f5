# XA6. A restore can undo a check-out that its archive does not show

**Open in part.** It is the rest of [KA11](KA11-a-restore-undid-a-check-out-unseen.md), and was **found by** an independent test by a model.

**How it showed.** After `restore --until`, a restarted tool's old draft overwrote a colleague's change in three ways: an older check-out came back and was checked in, the archive was damaged, or the check-out was in a later history.

**Cause.** A restore keeps as ended only those check-outs that it can read from the archive, and one that came back could stand for one that was undone.

**Fix.** The first is fixed (4440963b). For the other two the restore only warns: a fix is possible, and is not built. With no archive nothing records the check-out, so only `require_check_out` can protect the tool.

**Tests.** `KeptCheckOuts.AnOlderOneThatARestoreBringsBackDoesNotStandForOneThatItUndoes`, and the expected failure `XA6_restore_undoes_a_check_out_unseen`.
