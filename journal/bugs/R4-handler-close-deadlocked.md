# R4: `close()` in a signal handler deadlocked

**Found by** an independent test of the clients, by a model.

**How it showed.** The main thread waited in a transaction, another thread waited for that with an upload in hand, and a
handler closed the connection. The process hung for good.

**Cause.** Closing waited for the upload's turn, whose holder waited for a turn beneath the handler.

**Fix.** A thread that has a turn never waits for that of an upload that is being published. The holder finishes the
closing as its call returns.

**Test.** `Closing.test_r4...` hangs without the fix. The first case was rerun, and holds.

**Cost.** Such a handler gets `Misuse` if it otherwise uses that upload while it is busy.
