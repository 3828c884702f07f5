# LA2: Ctrl-C hid the commit of a check-out or a revision

**Found by** an independent test of the bindings, by a model.

**How it showed.** Python's `check_out` raised a bare `KeyboardInterrupt`, which means that nothing was sent, and the check-out stood. So did five other calls.

**Cause.** Only `update` and `commit` noted their commit. After the others, Python ran the handler as the call returned, and dropped the result.

**Fix.** All six go through `Handle::commit_with`. No other call of the package commits anything that a user can see. C was right: a call that has committed returns `STRAKE_OK`.

**Test.** `LateSignals.test_la2*` has a signal due as each call ends. It failed before.

**Cost.** None.
