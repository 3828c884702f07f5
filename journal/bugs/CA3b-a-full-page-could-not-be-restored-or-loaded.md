# CA3b: a backup or dump of a very full page could not be restored or loaded

**Found by** reading, and then an independent test, by a model.

**How it showed.** `restore` and `load` ended with "a page is larger than any can be", for a backup or dump that had succeeded.

**Cause.** They were held to the server's limit of 4 MiB for a page, and there were two ways past it.

- A damaged page counted only what had been written since. Once mended it had both, up to 8 MiB. A restore through the archive met the same sum.
- A load decides anew which objects stay on their page. It can keep up to 32 KiB there that the server had crowded off. This takes no damage.

Concurrent edits and `--put-back` are ordinary commits, which the limit holds. `verify` has no such limit.

**Fix.** A damaged page counts with its lost images, so mending cannot pass the limit. `restore` and `load` accept any page that can be
stored, which is 128 bytes short of 8 MiB, so they also take what 0.2.0 mended.

**Cost.** While a page of over 2 MiB is damaged, there is no room to write all of it again before `strake lost --erase`.

**Left.** From 0.2.0: a dump of a page that was mended to within 32 KiB of 8 MiB, or an archive in which one was damaged and filled twice.

**Tests.** `Machine.full_pages.*` all fail without the fix.

**A wrong guess.** Lost images were first counted for all redo. `StoreBadSpells` then had a patch refused, since a chunk's lost remnants held megabytes of
patches. Redo that needs the image is refused anyway while that is lost, so it is exempt.
