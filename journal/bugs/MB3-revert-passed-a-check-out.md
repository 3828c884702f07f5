# MB3: another account's revert brought back a file that was checked out

**Found by** an independent test of the clients, by a model.

**How it showed.** Ana checked out a file and dropped it. Ben reverted it to a revision in which it was empty, and it came back.

**Cause.** The server meets a file's check-out through its objects, and there were none.

**Fix.** The commit names a file that returns, as it does one that is dropped.

**Test.** `Machine.revert_checked_out_file.*`, which failed before.

**Cost.** None.
