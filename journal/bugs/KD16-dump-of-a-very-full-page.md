# KD16: the dump of a page of nearly 8 MiB did not load

**Found by** a reading of [CA3b](CA3b-a-full-page-could-not-be-restored-or-loaded.md), by a model.

**How it showed.** `load` ended with "a page is larger than any can be".

**Cause.** A dump does not say which small objects had been crowded off their page. A load kept the first 32 KiB of them on it.

**Fix.** Once a page passes 4 MiB, the load moves every object off it that is larger than its stub. The page is then no larger than it was.

**Test.** `Machine.dump_of_a_very_full_page.*`, which fails without the fix. Other pages cost one sum for each object.

## In an archive

**How it showed.** Release 0.2.0 let a damaged page fill again. A restore has the old objects and the new, and stopped when they passed 8 MiB. So every later commit was out of reach, even if
`lost --erase` had emptied the page again.

**Fix.** The restore holds such a page in memory, and stores it at the end, or before a commit that keeps a state or that would make its changes alone too large. If it still does not fit, objects that have not changed since it last did are left out,
lowest ids first. The command exits with 23, and names the `--until` that has those very bytes.

**Not built.** Larger images need another page table, and so a migration of every database. Moving objects into chunks gains nothing, since such a page is full of objects that are no larger than a stub.

**Tests.** `OversizedPage.*`, which fail without the fix. They append the commits to a real archive themselves: none was made by 0.2.0.
