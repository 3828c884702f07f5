# A rerun that had queued could stop the server at its commit

**Found by** one failure of `Machine.memory.busy_clients`, whose log was lost, before any release had it.

**How it showed.** About a second into an overloaded `yard`, the server stopped with "key was not found in unordered_flat_map".
Some 100 similar runs did not repeat it. It came back with 200 to 300 clients, and pauses of the clients' and the server's processes.
A backtrace at the throw named `LockTable::revoke`.

**Cause.** A certifier has a wait at each granule that it holds for writing, in the order of a hash table. A rerun's turn is such a granule.
`Locker::awaits` looked at the first wait, whatever its kind. So if the turn came first, and was the last lock that the rerun had waited for, the rerun seemed to be queueing still.
A reader that held up its commit for longer than patience was then to lose a turn that it did not have.

**Fix.** `Locker::awaits` is true only of a wait for a lock that is yet to be granted.

**Test.** `Reruns.ThatHaveQueuedOverruleAnIdleReaderAtTheirCommit`.

**Wrong guess.** A race between fetches and the store's eviction or cleaning, since the test has little memory. No second thread is needed: load only made reruns queue and readers slow.
