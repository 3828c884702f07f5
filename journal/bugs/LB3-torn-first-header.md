# A torn first header was called damage

**Found by** the simulator, in seed 72002967 with `--cluster --archive`.

**How it showed.** `verify` and `restore` called an archive with no commits damaged.

**Cause.** The end is blank until the first header is forced, and with a blank end only zeros counted as torn.

**Fix.** With a blank end, damage to an only file of one block is a torn write. That block never has a commit.

**Test.** `ArchiveFailures.APowerCutThatTearsTheFirstHeaderIsNoDamage` fails at 34b6c220.

**Cost.** None.

**Left.** A first header of several blocks, as a large database has, is still called damaged until a server starts. Nothing tells it from a damaged file of format 1, which may hold commits.
