# F2: publishing an upload locked the file of all large objects

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** An update read 9,000 pages and published an upload. It could then send no other upload, and lost to
any edit of any large object.

**Cause.** E32's fix missed the upload's record, which is in that file and does take a lock.

**Fix.** Locks are never widened to that file.

**Tests.** `LargeUpdate.F2...` failed before the fix. The script was rerun, and holds.

**Cost.** A client of protocol 2 still locks each chunk, and so locks the database after 65,536.
