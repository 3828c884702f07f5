# E30: the queue for a hot object collapsed

**Found by** an independent test of overload and guards, by a model.

**How it showed.** Of 1,388 edits of one object from 40 ms away, 90 finished.

**Cause.** First patience is 30 ms, so each holder was overruled before its commit could arrive. Past
capacity, the head of the queue was always about to time out, so most turns went to a client that had given
up.

**Fix.** When patience is spent the server asks the holder's client for an answer, and waits for that, or for
twice its round trip. When a client gives up just as it is granted a lock, those who have waited nearly as
long go to the back.

**Test.** `Patience.E30DoesNotIncludeTheHoldersRoundTrip` and
`Crowds.E30PastAnObjectsCapacityStillGetItsThroughput` failed without the fix. Sixty edits at 23 a second
finish on the real server. In the first script nobody is overruled, and 1,259 of 1,343 finish. It still fails,
since on the busy machine a turn took 48 ms, so that 23 a second was past capacity. At 17 a second all 978
finished.

**What failed.** Reruns in the simulated test of 200 adders on one assembly were taken for this bug. They came
from the tiny store, which refused grants of ids; a change to the client's contesting made no difference, and
was dropped.

**Cost.** A writer waits one round trip longer for a holder, within 0.9 s in all. Overruling takes two more
messages.
