# NB2: a watch resumed past a change

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** A busy server ended a session just as its watch asked to resume. The watch then listed later commits, with neither the change that it had missed nor a `reread`.

**Cause.** The core skipped that request, but the parting message counted it as seen. A client takes its news to be whole up to a message that has been seen.

**Fix.** A parting message says no more of what was seen than the one before it, since the notices that went with any more have been dropped.

**Test.** `CrowdedGate.NB2*`, which failed before.

**Cost.** None.
