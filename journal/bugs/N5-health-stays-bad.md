# N5: after one failed read, health stayed bad until a restart

**Found by** an independent test of the core, by a model.

**Cause.** A failed read was filed with damage, which nothing clears.

**Fix.** It is a problem of its own, which the next read that succeeds ends.

**Test.** `Machine.passing_read_errors.n5_health_returns_with_the_next_read` fails without the fix.

**Cost.** One uncontended mutex for each request that reads the disk.
