# R2: a signal in a wait of the library's own left the transaction alive

**Found by** an independent test of the clients, by a model.

**How it showed.** In Python, a handler raised during an index scan in an update. The script carried on, the scan
ended with 19,999 of 20,000 keys, and the commit succeeded. An interrupted write of an upload left its transaction
alive in the same way.

**Cause.** E54's fix fails the transaction that waits. Here it was a hidden one that waited, to tidy a leaf or to store
an upload's end. Python dropped the call's result all the same.

**Fix.** Every call on a transaction goes through `Reading::call`, which fails it if the call was interrupted, whatever
waited.

**Test.** `HiddenWaits.test_r2_a_wait_of_the_librarys_own_fails_the_transaction_too` fails without the fix. The first
case was rerun, and holds.

**Cost.** None.
