# VE7, VR4, VK43: one very wide commit took the server past its memory

**Found by** an independent test by a model, and a model's review.

**How it showed.** After a commit of a million scattered objects, 100 resuming watches each fetched its whole entry. The server passed `--memory`, and 45 of them lost their sessions and claims.

**Cause.** A listing never splits an entry, and 32 threads unpacked it at once. Indexing also sorted every run of it.

**Fix.** A watch asks for no entry of over 100,000 runs, and says `reread` instead, as the manual has it for a live one. That needs the new library. Only the few threads of scans unpack entries. A wide entry is indexed with one run for each page.

**Test.** `KeptTrail.AResumingWatchIsSparedACommitOfVeryManyScatteredObjects` and `StoredTrail.IndexesAVeryWideCommitByItsPages`.

**Cost.** One field is added to `ListCommits`. `commits` still gets such an entry whole.
