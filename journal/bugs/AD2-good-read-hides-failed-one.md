# AD2: any good read hid a failing disk of the log from health

**Found by** a review of N5's fix, by a model. That fix caused it.

**How it showed.** A long view got `Unavailable`, since the log's disk failed every read. Others were reading pages, and
`/health` said "ok" at all of 50 looks in the next seconds.

**Cause.** Any request that succeeded ended the problem, whichever disk it had read.

**Fix.** The problem ends once a read has succeeded and none has failed for ten seconds. Waiting for a good read of the
same disk would bring N5 back, since the log may not be read again for days.

**Test.** `Vitals.AD2*`. In the first case, all 50 looks now show the problem.

**Cost.** Health recovers up to ten seconds later.
