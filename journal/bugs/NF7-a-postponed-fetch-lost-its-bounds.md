# NF7: a crowd on a slow disk timed a hint out

**Found by** an independent test of [AS3](AS3-crowd-at-a-bad-sector.md)'s second fix, by a model. That fix caused it.

**How it showed.** With reads of 45 ms, 30 clients followed one chain of cold pages, and all got `Unavailable`.

**Cause.** A fetch that gave its thread back began again, and so did its bounds on time and reads. In a crowd that happened at every page.

**Fix.** A fetch is postponed at most once, and only at its first read.

**Test.** `CrowdOfReads.NF7*`, which fails without the fix. `Machine.crowd_on_a_chain` has the finder's load.

**Cost.** A crowd that meets a bad sector at a later read, as below a cold branch of an index, can still take every thread.
