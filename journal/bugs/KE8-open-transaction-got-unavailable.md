# KE8: an open transaction got `Unavailable` from a discarded history

**Found by** a model's reading of the fix of CA9.

**How it showed.** The folder from before a restore was served again. New calls got `HistoryDiscarded`, but an open transaction went on advising a rerun.

**Cause.** A transaction keeps the failure that ended its session, which comes before the connection has met the next server.

**Fix.** Once the connection has met that server, it raises `HistoryDiscarded` instead. Until then `Unavailable` is all that is known.

**Test.** `LeftHistory.KE8*`.
