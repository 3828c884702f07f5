# One fetch could have the server keep 1,024 copies of a page

**Found by** an independent reading of the merged read path, by a model, before any release had it. It is of [E21](E21-guest-exhausts-memory.md)'s kind.

**How it showed.** A bulk fetch asked 1,024 times, as upkeep, for an absent object on a page of 200 KB. The simulator's process peaked at 218 MB.
By arithmetic, a page of 4 MiB would take 4 GiB. The library sends no such request, but any account could.

**Cause.** Upkeep was bounded by the bytes that it sends. A page with unfolded redo is built anew for each bulk read, and kept until the reply is made.

**Fix.** Upkeep goes unmet once it has looked at 16 MiB of images, twice what 1,024 usual pages have. The same case peaks at 33 MB.

**Test.** `Gathering.SoAreThePagesThatUpkeepLooksAt`, which failed without the fix.

**Cost.** None for pages of the usual size.

**Left.** The 128 pages that a fetch names can still be built once each, as they can when they come from the disk ([Q4](Q4-replies-of-full-pages.md)).
