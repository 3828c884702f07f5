# B5: `list(view.scan(file))` ignored Ctrl-C

**Found by** an independent test of the clients, by a model.

**Cause.** Handlers ran only once a single call had waited 50 ms. A scan makes many calls with short waits,
and Python runs no handlers inside `list()`.

**Fix.** The 50 ms are counted for each thread, across calls.

**Test.** `test_b5_a_loop_in_c_over_many_short_waits_is_interrupted`. The first script now holds: 0.03 s,
where it took 5.9.

**Cost.** A waiting thread takes the interpreter's lock once more in 50 ms, at most.
