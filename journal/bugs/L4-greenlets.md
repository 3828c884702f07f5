# L4: greenlets that switched inside a transaction crashed the interpreter

**Found by** an earlier independent test of the Python package, by a model.

**Cause.** A greenlet's switch swaps out the C stack. Three things pointed into it while a script's function
ran: the chain of calls, the lent transaction, and pybind11's own list of frames.

**Fix,** carried over from the unreleased work. The chain is cut while a script runs, and interruptions
pass outward through a context variable. The transaction moves to the heap. `view` and `update` bypass
pybind11's dispatch. Mending only the first two changed the crash into an abort.

**Test.** `test_l4_interleave_inside_updates_and_views`, which has the first case's steps and failed on the
release.

**Cost.** A context variable is set for each run of a function. It was not timed.
