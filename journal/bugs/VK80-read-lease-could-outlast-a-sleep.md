# On Windows a read lease could outlast a sleep

**Found by** a model's review of what the code assumes, as VK80 and M22. It was never shown on a real machine.

**How it showed.** If the performance counter stops in sleep, as it may under Wine, a woken laptop reads its cache for up to half a second under a lease that has ended.

**Cause.** Leases had only that clock.

**Fix.** On Windows the clock also counts each leap of the time of day, up to a second. That ends a read lease, and no session or wait, so setting the clock does no harm.

**Test.** `Sleeps.*` test the rule on made-up clocks. No test puts a Windows machine to sleep.

**Cost.** One more reading of a clock for each, on Windows only.
