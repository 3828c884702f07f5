# A check-out that a restore undid was known only to its connection

**Found by** a model, as what [the fix of KA11](KA11-restarted-tool-saved-under-an-ended-check-out.md) left.

**How it showed.** Ana checked a part out, and the database was restored to before that. Ben changed the part. Her restarted tool saved its draft without `require_check_out`, over his work.

**Cause.** The restored database had no trace of the check-out.

**Fix.** `restore --until` reads on to the archive's end. It stores the check-outs that were taken later, and not checked in, as ended ones (`backup/undone_check_outs`).

**Test.** `KeptCheckOuts.OneThatTheArchiveShowsARestoreToUndoRefusesARestartedTool`, which failed without the fix.

An independent test by a model then found two holes (XA6). Checking in an older check-out that the restore had brought back erased the record, so now only a later one does. And damage or a later history hid check-outs with no warning.
Their tests are `AnOlderOneThatARestoreBringsBackDoesNotStandForOneThatItUndoes` and `ARestoreWarnsIfItCannotReadAllThatItUndoes`.

**Cost.** Such a restore reads the rest of the archive once. It does not look in the archives of later histories.

**What cannot be fixed.** With no archive of that time, as after a restore of a backup alone, `adopt` or `force`, nothing that survives has the check-out.
The server's state, and every byte that the restarted tool sends, are then the same as if it had never been taken, and in that case the save must pass.
Only the draft knows the number, and `require_check_out` is how it says so. That is refused after any restore. `XA6_restore_undoes_a_check_out_unseen` is the expected failure.
To read on past damage, or in later histories' archives, is possible, and was not built.
