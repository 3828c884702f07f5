# LE3: `async for` raised when another thread closed the watch

**Found by** an independent test of the bindings, by a model.

**How it showed.** About one close in 150 gave `OSError`.

**Cause.** The watch closed between giving its descriptor and the copying of that. If the number had been reused, the loop would have waited on another file.

**Fix.** An error from a watch that has been closed ends the loop, and it looks again after the copy.

**Test.** `NewsTest.test_le3*` closes the watch at that point. It failed before.

**Cost.** None.
