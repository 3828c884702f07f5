# No backup could be made past 63 million owned pages

**Found by** an independent test by a model.

**How it showed.** `strake backup` reconnected again and again, and exited with 4, however little the database still held.

**Cause.** All owners came in one reply, at 9 bytes a page, and a client drops a frame of over 544 MiB.

**Fix.** A reply covers 1,024 extents, which is at most 2.4 MB, and says where to go on. The survey asks in the same way. A backup writes each reply straight to its manifest, and a restore reads them from there,
where each had held 16 bytes a page in memory.

The owners are now read after the pages, so an upload may have been published in between. That could happen before too, in a narrower window. A restore now gives such a record back to the uploads, so the owners are those of its state.

**Tests.** `OwnersInBackups.NoReplyHasThoseOfMoreThanSoManyExtents` counts the replies, and fails against a server of 0.5.0. `AnUploadThatIsPublishedDuringOneIsStillAnUpload` fails if the restore leaves the owner as it is.

**Cost.** The request and the reply each gain a field. Both the server and the `strake` command must be new for a database of that size.
