# A torn first header was called damage

**Found by** the simulator, in seed 72002967 with `--cluster --archive`.

**How it showed.** `verify` and `restore` called an archive with no commits damaged.

**Cause.** The end is blank until the first header is forced, and with a blank end only zeros counted as torn.

**Fix.** With a blank end, damage to an only file of one block is a torn write. That block never has a commit.

**Test.** `ArchiveFailures.APowerCutThatTearsTheFirstHeaderIsNoDamage` fails at 34b6c220.

**Cost.** None.

**A header of several blocks** is tested by `Machine.torn_first_header.*`. A new `.end` records that its folder had no files. That tells such a header from a damaged file of format 1, which may hold commits.
