# AG1: a change of accounts missed the archive without a warning

**Found by** a model, which delayed the archive's forces under the tests. Two tests of damaged accounts then found no
file to damage, although `strake user add` had reported nothing.

**How it showed.** A server was started with an archive that was new to it, and slow or stuck. `strake user` then
wrote its change to no archive, or to the former one, and gave no warning. Had the disk been lost before the server
reached the archive, a restore would have brought a revoked account back.

**Cause.** Commands find the archive through `archive-link` (K4), which the server wrote only after its first pass over
the archive. Until then the link was missing, which means that there is no archive, or named the former one.

**Fix.** AF8 covered the missing link, with one whose path is empty, at which commands warn. A server now writes that
whenever the link names anything but its own archive.

**A wrong guess.** Writing the real link at the start would be simpler. But an older copy, which the archive refuses,
could then write its accounts there, as in Z1.

**Test.** `Credentials.AG1AChangeSaysSoUntilTheServerHasReachedItsArchive`, which failed without the fix.

**Cost.** Two more forces in the first start with another archive. If the database's disk has no room for the link, the
server logs that and starts, and commands do not warn.
