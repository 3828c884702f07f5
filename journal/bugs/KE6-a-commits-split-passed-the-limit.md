# A commit's own split passed the write limit

**Found by** a model's reading, as [an earlier fix](drafted-key-counted-twice.md) was made. It is in 0.3.0.

**How it showed.** An update bound keys, locked their leaf by a scan, and wrote up to its limit. The commit had to split the leaf, and threw `LimitExceeded`.

**Cause.** Room was set aside for each key, but not for the headers, branches and moved items of a split.

**Fix.** Once the program has asked to commit, the client's limit becomes the server's. That is 128 MiB higher, for the last bytes of uploads.

**Test.** A third case of `WriteLimit.KeysThatWereBoundWithinItAreCommitted`, which failed without the fix.

**Cost.** None. An update whose uploads have used all of that margin has none left, which is part of R3.
