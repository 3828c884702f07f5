# KE5: the wait to start at a jammed page had no bound

**Found by** a model's reading of the journal.

**How it showed.** In the simulator, an update never left the line while reruns came as fast as that crept.

**Cause.** Every rerun went ahead of every first run.

**Fix.** A rerun passes nobody who has waited a second. The line starts one update at least every 2 ms, so the wait is at most that second and 2 ms for each one ahead. The manual says so.

**Test.** `Jams.KE5*`, which failed before.

**Cost.** In a line of over a second, reruns wait longer. The row's other two parts, far clients' reruns and the grace of 30 ms, are the documented design and are unchanged.
