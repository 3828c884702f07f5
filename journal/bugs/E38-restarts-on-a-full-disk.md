# E38: restarts on a full disk ran out of room

**Found by** an independent stress test, by a model. The simulator had met it too, and had been made to excuse it.

**How it showed.** After about 1,000 restarts on a disk that stayed full, the server refused to start.

**Cause.** Each start logs its epoch. The log was reused only after a checkpoint, for which there was no room, and
each start removed the spare segments, whose space others could then take.

**Fix.** A start keeps its spare segments. If the log still has no room, it records its epoch in a checkpoint, for
which room is now kept (see E22). The simulator's excuse is gone.

**Tests.** `Store/StoreSmallDisk.E38RestartsNeverRunOutOfRoom`, of which three cases of four failed before the fix.
The script that showed it ran 1,500 restarts with no refusal.

**Cost.** None beyond E22's. An epoch takes 24 bytes of the journal for good, so a disk on which no byte ever comes
free still ends restarts, after tens of thousands. Each epoch must be kept, so that a client's witness from any of
them can be checked, and no fixed room holds them all (see E22).
