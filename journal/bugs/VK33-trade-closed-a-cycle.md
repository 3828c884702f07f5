# Trading a header closed a cycle that nobody looked for

**Found by** the simulator: `strake-sim --cluster 95072523`.

**How it showed.** The checker of waits found a deadlock that no member would search for. It would have lasted until something woke one of them, so it cost only time.

**Cause.** A waiter passes a certifier that awaits one of its locks. It traded that lock away, and so came to wait for the certifier, with no new request to start a search.

**Fix.** `Transactions::search_again` is called wherever a waiter's locks change: the trade, two places that demote a write lock, and the two that already had that code.
The rest need none. A restarted step leaves its queue or searches already, and nobody passes by way of a rerun's turn.

**Test.** `LostPass.ATradeThatClosesACycleIsSearchedAtOnce`. A first version passed without the fix, because one member waited for a read lock, and such a waiter searches whenever it wakes.

**Cost.** None.
