# E52: two mistakes passed in silence

**Found by** independent tests of the operator's tools and of the Python package, by models.

**How it showed.** `init` in an archive's folder succeeded, and `verify` then checked only the empty database. In
Python, `close()` inside `with db.begin()` dropped the work with no error.

**Cause.** `init` looked only for a database, and `verify` stopped at the first kind that it found. The block's exit
skipped a closed transaction.

**Fix.** `init` refuses a backup's or an archive's folder, and `verify` checks all that a folder holds. The block
raises `Misuse`.

**Tests.** `Archive.E52InitRefusesItsFolderAndABackupsAndVerifyHidesNeither` follows the first steps, and failed
with the earlier program. `test_a_closed_transaction_does_not_commit` used to assert the silence, and now asserts
the error.

**Cost.** None.
