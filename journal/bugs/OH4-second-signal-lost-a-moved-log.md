# OH4: a second signal lost a moved log

**Found by** an independent test, by a model.

**How it showed.** After `log` was moved under a server, a second SIGTERM killed it before it had saved the commits that only its open files had.

**Cause.** A stop that a signal began dropped the handlers before the check for a removed log.

**Fix.** Only that check drops them.

**Test.** `Machine.second_signal.with_two_signals`, which fails on 0.4.0.
