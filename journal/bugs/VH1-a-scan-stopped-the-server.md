# The start of each scan stopped the server

**Found by** an independent test by a model (VH1).

**How it showed.** With 75 million pages in a file, each scan of it held every other client for 0.3 s. With 60 scans at once, an edit waited 18 s.

**Cause.** A scan begins with the list of its file's pages. The core made that a page at a time, unless it knew an extent to be full, which it never did after a start.

**Fix.** The core keeps a large file's listing in *stretches* of 256 extents, which never change once they are made. A request surveys the last stretch and up to four outdated ones,
and hands pointers to all of them to another thread, which makes the list. An outdated stretch is still right: it has the commit that was visible when it was made, and a page that has changed since is not called empty.

Sending the list in parts would also have bounded a visit, but only for new libraries, and a changed client could still have asked for the whole.

**Tests.** `ShortVisits.AScanOfALargeFile` counts the steps. `ALargeFilesListFollowsItsPagesAsTheyEmptyAndFill` checks old and new views.

**Cost.** The core still copies a pointer for each 65,536 pages. A scan of a file of over 65,536 pages begins with a hop to another thread. The stretches take up to 12 bytes for each extent, and more where empty pages are scattered.
The reply still grows with the number of runs in the file. `AskInventory` still copies the table of extents inside the core, in one `memcpy` of about 3.5 MB at that size.
