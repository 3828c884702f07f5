# Q5: a fetch that waited for a lock was hardly weighed

**Found by** a model's reading, and shown by an independent test of the core, by a model.

**How it showed.** Under `--memory 128MiB`, one prefetch of 30 million ids behind a stalled commit took
the server from 44 to 600 MiB.

**Cause.** A request weighed 2 KiB, and its locks counted only once their turn had come.

**Fix.** They are weighed, and checked against the limit on locks, as the request arrives.

**Test.** `Shares.Q5CountTheLocksThatAFetchIsYetToTake` failed without the fix. The first script, changed
to adopt the folder whose log it moves, now peaks at 168 MiB, and the client gets `LimitExceeded`.

**Cost.** None.
