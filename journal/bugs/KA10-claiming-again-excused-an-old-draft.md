# KA10: claiming again let an old draft replace another's edit

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** Ana's claim was lost and Ben edited the part. Once `held()` had said false, or any of her threads had got `ClaimLost`, a new claim
let her old draft through. A second thread's claim of the same part did that too, though her editor had been told nothing.

**Cause.** Being told and claiming again stood for having merged. And telling one claim told every earlier claim of its objects.

**Fix.** The client now sees the step that matters: the read.

- While a connection has a lost claim, it notes what each thread last read of each claimed object. Prefetches, the transaction's own writes and older states do not count.
- A save replaces another's change only if the lost claim was told, has an heir, and the thread that saves or that claimed again has read the present bytes.
- A claim tells only itself, and the dropped claims whose checks it inherited.
- A thread that merges for itself gets through, but the check stays for the thread that took the lost claim.

Gone are the two ways in which a check ended unseen: at a commit that had an heir, and when a claim that had been told was dropped. Threads now have numbers,
since the address that named a thread passed to the next one to start.

**Tests.** Nine `ClaimAgain.KA10*`, of which six failed before and three guard against needless refusals. Earlier tests that saved "merged" without reading now read first.
`TheLossOfTheHeirTellsOfTheEarlierLossToo` now drops the earlier claim, since a live one is no longer told.

**Not taken.** Ending a check only at `release()`. That is far simpler, but `claim = db.claim(...)`, the guide's recipe, could then never save.

**Cost.** One relaxed load for each read. While a lost claim lives, each read takes the connection's mutex. A program that claims, reads and saves on three different threads
must `release()` the lost claim. The library cannot tell whether a thread that has read has also merged.
