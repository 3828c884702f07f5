# E36: Python hung or failed when closing, sharing and exiting

**Found by** an independent test of the Python package, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A finalizer that closed a followed watch hung the exit | It waited for a turn that a stopped daemon thread held | A turn that can never come is not awaited |
| Closing from a handler, or with two followers, raised `Misuse` | The closer or follower needed the turn | The call that has the turn finishes the closing, and followers end |
| A poll blocked for 5 s | The turn was an unfair mutex | Threads queue for it, and a watch's turn lasts 20 ms |
| Indexes and errors became `ImportError` at exit | Each use imported a module | `connect` takes a copy of the package's names |
| Ctrl-C took up to 35 s in a stall | Leaving a block began a new wait, or awaited another thread's | After Ctrl-C, closing gets 50 ms, and makes that thread give up too |

Three small faults of the same report went with these: a `SystemExit` that a function caught still failed
the update around it, a function's exception lost its `__context__`, and NumPy's numbers were not taken
for one id.

**Tests.** `test_e36_*` in `tests/python/test_signals.py`. Each failed or hung on the release, and all five
first scripts now hold. The test of a shared view first passed on the release, because the session's end
freed the thread after 7 s; it now also checks that the session lasted.

`test_a_handler_cannot_reenter` used `close()` as its forbidden call, and now uses `release()`.

**Cost.** An upload that is interrupted in a stall stays until the next sweep.
