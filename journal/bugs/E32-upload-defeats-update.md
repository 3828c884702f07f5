# E32: an update lost to its own upload for ever

**Found by** an independent test of the library, by a model.

**How it showed.** Alone on the server, an update read 9,000 objects of 3 KB into an `Upload`, and was overruled at
every run.

**Cause.** It locked each chunk's page, and after 8,192 the file that holds every chunk.

**Fix.** The lock on a stub covers its chunks, so an update locks none that it reads. `prefetch` therefore locks a stub
before it fetches the chunks. A few lookups after 8,192 other locks no longer lock the file of all indexes, where
uploads are listed. An update that does lock that file or the whole database cannot send an upload's first batch, and
gets `LimitExceeded` at once.

**Tests.** The three `LargeUpdate.E32...` tests failed before the fix. `library/upload_defeats_update.py` was rerun, and
commits in one run.

**Cost.** `prefetch` in an update locks the large objects that it names, even on retained pages.
