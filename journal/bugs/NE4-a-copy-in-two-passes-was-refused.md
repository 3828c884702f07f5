# NE4: a copy made in two passes was refused

**Found by** an independent test of [NC1's fix](ME9-old-pages-at-an-upgrade.md), which caused it, by a model.

**How it showed.** `adopt --current` refused a whole copy, because an earlier pass had left a pair file in `pages` alone.

**Cause.** The numbers in those files were random, so an old `pages` could not be told from an old `state`. Only the second can lose commits unseen.

**Fix.** The numbers rise. If `state` is the later, `adopt --current` and `verify` read every page, and accept the copy if all are there.

**Tests.** `Machine.second_pass_of_a_copy` and `StoreOldPart.NE4*`. `StoreOldPart.NC1*` is unchanged.

**Cost.** Such an adoption reads the whole database. A number has 31 random bits in place of 63.
