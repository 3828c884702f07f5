# Q4, third item: pages of 4 MiB could not be prefetched or backed up

**Found by** an independent test of the clients, by a model.

**How it showed.** A prefetch of 100 pages of about 4 MiB ended the connection at each try, with "no room for more
messages on their way". `strake backup` failed likewise.

**Cause.** Requests were counted in pages, so one reply was 128 MiB, and the server builds four ahead.

**Fix.** A reply that has 512 KiB withholds its other pages, and the waiting call fetches them, as many at a time as
fitted. Prefetches, read-ahead and scans size their requests in bytes, so that this is rare.

**Test.** `E29.AReplyIsBoundedInBytes`, which failed without the fix, and `E29.WithheldPagesFollow`. The script that
first showed it now holds.

**Cost.** Protocol 4 has one more standing. Large objects come in requests of 4 pages, not 32; that was not timed.
Clients of version 2 still get whole replies. The server still reads all of a request's pages from the disk before it
knows which fit.
