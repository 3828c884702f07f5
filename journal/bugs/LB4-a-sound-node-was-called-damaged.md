# An update called a node of an index damaged, and no disk was

**Found by** an independent test of a cluster under faults, by a model, once. It is in 0.3.0, and **is still open**: the cause is unknown.

**What has changed.** The error now ends with what was seen, and where. "Has a key that was locked as absent" would mean a lost lock, and "does not cover the key" a read of two states.

**What was tried.**

- Reading trades, the server's descents, restarted requests, overruling and the refresh of cached copies for a second route. None was found. [LA6](LA6-a-declined-trade-lost-its-keys.md) gave this error, but needs a drop, and that load makes none.
- One lead was that a header could be read again before its trade is sent. It cannot: the client sends the trade without letting go of its mutex.
- Over 20,000 seeds under [the new checker](KB7-cycles-and-sleepers-were-pauses.md), which sees a lost lock even if no commit uses the gap. None lost one.
- Eight runs of the tester's load of keys on one server, with pauses and kills and with its hook on every throw: 66,000 commits, and no `Corrupt`.
- The cluster's own load, with an archive and without the hook: 90,593 commits under 164 faults, with no `Corrupt` and no anomaly.
- A second reading, of how a hold's parts are replaced, of trades against restarted requests, and of drafts across `roll_back`. It found no route. [NB1](NB1-lock-of-a-future-id-passed-a-scan.md) loses a lock too, but only on a file that is being made.

No test can show it, so it has no expected failure.
