# B1: an update that wrote on while it waited was expelled

**Found by** an independent test, by a model.

**How it showed.** At its 8,192nd write behind one that was queued: "the client broke the protocol". An update
over 14,000 files met the same limit.

**Cause.** Each disclosure of writes, and each escalation, added a step, and steps were counted as the
client's requests.

**Fix.** Locks that no request awaits share one step, and are weighed instead of counted.

**Test.** `QueuedWriters.B1MayGoOnWritingWhileTheyWait` and `BoundedWork.E28AndE29AnUpdateOverManyFiles`
failed without the fix. The first scripts hold.

**Cost.** None.
