# B4: prefetching large objects in an update saved no round trip

**Found by** an independent test of the clients, by a model.

**How it showed.** After a prefetch of 50 objects of 100 KB, reading them sent 50 more messages.

**Cause.** The prefetch locked each chunk, and the read wanted its whole page locked.

**Fix.** E32's fix: neither takes a lock.

**Tests.** `LargeUpdate.B4ReadsWhatItHasPrefetchedWithNoMessage` failed before the fix. The script was rerun: no
message.

**Cost.** None.
