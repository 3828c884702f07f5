# A full leaf stopped all inserts

**Found by** the profile `keys`, at peak on a machine that was short of CPU.

**How it showed.** After 5,482 edits, not one more committed in 13 s, and the server was nearly idle. That many keys are 256 KB.

**Cause,** from that sum and from reading. No split had succeeded. One awaits hundreds of commits in a backlog, and some of those await a reader that the split holds back. Upkeep lost each such deadlock,
and volunteers grew rarer as the leaf grew. Past 256 KB every inserter took itself for an import, and split the leaf under its own locks. Those defeated one another, and upkeep too.
That build could also leave a reader asleep (459eb793), which may have had a part in it.

**Fix.** A reader in such a cycle gets its lock. Volunteers come at least once in 8 KB, and past 1 MiB every inserter is one. An update that adds only a few keys leaves the leaf to upkeep until 2 MiB.

**Tests.** `FullLeaf.*`.

**Left.** At 2 MiB inserters would still all split by themselves.
