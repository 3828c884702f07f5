# D1: a hard-linked copy was adopted, and overwrote the original

**Found by** an independent test of W7's fix, by a model.

**How it showed.** `cp -al`, `adopt --new-history` and a commit to the copy changed the original's objects.

**Cause.** `adopt` looked only for shared folders. Here the folders were new and the files were shared.

**Fix.** `adopt` refuses a file of the store that is a symbolic link or has a second name.

**Tests.** `Folders.D1ACopyWhoseFilesAreLinksIsNotAdopted` failed before the fix. The script that showed the bug
holds.

**Cost.** None.
