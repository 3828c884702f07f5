# CA9: clients followed the server back to a history that they had left

**Found by** an independent test of the release, by a model.

**How it showed.** A database was restored, and a client moved to the new history and saved there. Then the folder from before the restore was
served again. The client read the old bytes and saved over them, with no error, and its watch said only "reread".

**Cause.** A client remembered one history, and took any other for a restore.

**Fix.** It remembers each history that it has left. A `Welcome` from one of them ends the connection for good: it dials no more, and every call
and watch gets `HistoryDiscarded`, with the cause. Its claims are lost, and a commit that was in doubt stays `OutcomeUnknown`.

**Tests.** `LeftHistory`, whose first two tests were seen to fail before. On the real programs, with a backup and a restore, a view, an update and a watch all
went through before the fix, and all raise `HistoryDiscarded` after it. The server stayed up, and a new connection read from it.

**Not taken.** Stopping the server, as an old disk does: going back may be what the administrator means, after a mistaken restore. Letting the
connection recover if the newer history returns: its program has been told that its state is void, and may have acted on that.

**What is left.** Histories have no order. A connection that never saw the old one cannot tell it from a further restore.

**Cost.** 8 bytes for each restore that a connection lives through.
