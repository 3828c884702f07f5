# AA3: a patch to a page that was reported damaged was acknowledged, and could not be read

**Found by** an independent test of storage, by a model. W5's fix was incomplete.

**How it showed.** A patch was refused for a full disk. Its page then left the server's memory and rotted, and a
reader got `Corrupt`. The same patch was then acknowledged.

**Cause.** The store remembered that it had read a page whole until some commit to that page was admitted. So any
commit that was aborted left that finding behind, for ever, and damage that was found later did not cancel it.

**Fix.** The findings belong to the commit that asked for them (`store/vouchers.hpp`), and end with it. Commits share
only a read that has yet to begin. Damage that is found after the read refuses the commit. A read that gave no image,
because a later version had replaced it, also used to count as a success, and is now made again.

**Tests.** `ColdPage.AA3*` fail without the fix. The first script now gets `Corrupt`.

**Cost.** A rerun reads the page again, if the cache has not kept it.
