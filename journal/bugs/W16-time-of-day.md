# W16: the time of day was trusted

**Found by** an earlier independent test, by a model; the repeated hour by an independent test of the operator's
tools, by a model.

**How it showed.** `--until` a time exited 0 with the wrong state: after a backup from a slow machine, after one
commit with the clock ahead, in the repeated hour of autumn, and past the archive's end. A step of the clock erased
fresh commit numbers.

**Cause.** The backup was dated by its client. The restore stopped at the first later commit, or at the end.
`mktime` chose one of two moments. Receipts aged by the time of day.

**Fix.** The server dates a backup. A first pass over the archive finds where its clock passed the time, and
refuses, naming commits, if it never did or was set back across it. The archive's `end` carries the time, so an idle
server vouches for the present. Receipts age by the time that a server has run.

**Tests.** Four tests `Until.W16...` failed with the earlier program, and
`StoreLedger.NoStepOfTheClockErasesACommitNumber` with the time of day put back. The repeated hour's first case was
rerun and passes; the tests follow the other steps. The simulated disk's clock only ran forward, and can now be
stepped.

**Cost.** A restore by time reads the archive twice. A future time no longer means everything. A server that is
often down keeps commit numbers for longer.
