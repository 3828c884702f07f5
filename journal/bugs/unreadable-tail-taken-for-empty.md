# A tail that could not be read passed for an empty one

**Found by** reading. It was never released.

**Cause.** `read_tail` swallowed a read's error, since the file usually has the same bytes. After a power cut it may not. A restore then blamed the file, and a start
cut the file short and reused the ring, which had the only copy of those commits.

**Fix.** The error goes with the tail's frames. Whoever needs a frame that only the tail could have gets it, so a start reports that the archive is stuck,
and cuts nothing. `verify` always reports it. A server whose file is whole goes on.

**Tests.** `ArchiveWithATail.OneThatCannotBeRead*`.
