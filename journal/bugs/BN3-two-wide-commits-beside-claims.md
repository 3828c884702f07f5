# BN3: two wide commits on one connection both failed beside another's claims

**Found by** an independent test of the fixes to the server's limits, by a model.

**How it showed.** At `--memory 1GiB`, one connection held 190,000 claims. Two threads of another each committed 412,000 pages.
Their session was ended on every run, until both timed out.

**Cause.** The fix of BH1 compared a session with the whole pool, as if it were alone. One that fitted the pool, but not what
the others had left of it, was ended whole.

**Fix.** Before the greediest session is ended, its transactions give way by the rule of BH1, if that makes enough room.
`LimitExceeded` is still only for a commit that would not fit even alone.

**Test.** `SharedPool.BN3*`. Both fail without the fix. The first script now holds.

**Cost.** An update that does not fit beside other sessions' claims is rerun until its timeout. The server does not log that,
but the error gives the reason.
