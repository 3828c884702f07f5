# KD16: the dump of a page of nearly 8 MiB did not load

**Found by** a reading of [CA3b](CA3b-a-full-page-could-not-be-restored-or-loaded.md), by a model.

**How it showed.** `load` ended with "a page is larger than any can be".

**Cause.** A dump does not say which small objects had been crowded off their page. A load kept the first 32 KiB of them on it.

**Fix.** Once a page passes 4 MiB, the load moves every object off it that is larger than its stub. The page is then no larger than it was.

**Test.** `Machine.dump_of_a_very_full_page.*`, which fails without the fix. Other pages cost one sum for each object.

**Open.** An archive of 0.2.0 in which a damaged page was refilled until old and new objects together pass 8 MiB. No release can store that page, and the server that wrote the archive
left the old objects lost. A restore has them, and cannot choose which to drop. `--until` gives any earlier state. A fix needs larger images, and so another page table.
