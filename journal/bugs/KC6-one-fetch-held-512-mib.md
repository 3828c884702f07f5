# One request could make the server hold 512 MiB of pages

**Found by** a model's reading, as [an earlier fix](upkeep-built-a-page-many-times.md) was made. It is in 0.3.0.

**How it showed.** A fetch that named an absent object 128 times, on a page of 200 KB, had 25 MB built and kept. Pages may have 4 MiB, and any account may fetch.

**Cause.** Reads were batched by count. That held for the pages that a fetch names, for those that it reaches, and for a comparison of revisions.

**Fix.** The store says, with no I/O, how many pages fit in so many bytes in a given state. All three batch by that. A fetch withholds its other named pages once it keeps 16 MiB, and the client asks for them again.

**Test.** `Gathering.SoAreThePagesThatUpkeepLooksAt` now covers named pages, in memory and on disk. Both failed without the fix.

**Cost.** One more look at the page index for each page that comes from the disk in a batch.

**All replies together.** That left about 110 MiB for each reply in the making. Past its first MiB, each now draws on one room of a sixteenth of `--memory`, which had counted only hints that waited for the
disk. With no room it withholds its other pages. So each thread can pass the room by one MiB and one batch or page. The same test covers this, and failed before.
