# KC9: one transaction id gave away the next

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** Whoever had seen one id could ask about the following ones, and so abort every later update of that connection, reruns included.

**Cause.** A session's ids were consecutive.

**Fix.** A sequence has 27 random bits above its count. A question aborts only the id that it names whole. Verdicts are kept by the count alone, so they still form ranges. The server of 0.3.0 keeps
the whole number, which is right but takes room, and a verdict is looked for in both forms.

**What failed.** The first fix skipped ahead once an id had been guessed, which still cost one attempt. It took unguessable ids to need a shared key, or 16 stored bytes a commit.

**Tests.** `OwnOutcome.KC9*`, which allowed two attempts and now allows one, failed before. `StoreLedger.KC9*` guards the room and the older form.

**Cost.** One random number for each attempt. A made-up id is called aborted at first, and later shares the verdict of the real one with its count. A session ends after 2^36 attempts.
An account may guess about four million ids at once, which hits one chosen attempt in 32.
