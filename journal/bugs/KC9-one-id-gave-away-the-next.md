# KC9: one transaction id gives away the next (open in part)

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** Whoever had seen one id could ask about the following ones, and so abort every later update of that connection, reruns included.

**Cause.** A session's ids are consecutive.

**Fix.** Only in part. Once a commit is refused as settled, the connection skips a random number of ids, so a seen id costs at most one attempt. Making every id
unguessable was weighed and not built. The server keeps each session's verdicts for ever as ranges, and a gap at each commit would cost 16 bytes in every checkpoint. A
secret check within the id needs a key that the server shares, and so a new protocol.

**Test.** `OwnOutcome.KC9*`, which failed before. `Known.KC9*` shows the rest.

**Cost.** None.
