# BR2: `strake lost --erase` erased a sound large object whose list of chunks failed twice

**Found by** an independent test of the disks, by a model.

**How it showed.** One object had a chunk that was bad for good. Another, of 9 MiB, had its list of chunks on a sector that
failed four reads in the middle of the command. Both were erased.

**Cause.** `is_broken` took any `Corrupt` from reading a list for its loss. But only pages that the survey's scan had found
damaged were confirmed ([BH9](BH9-lost-erases-sound-pages.md)), and this one had been read whole there.

**Fix.** An object is broken only if a page of its list or of its chunks is among those that get confirmed, or if the list's page
is whole and holds no list. Any other failure starts the survey again. The command's other erasures already went by that set.

**Test.** `LeftChunks.BR2*` lost its object without the fix.

**Cost.** A list that keeps failing, though never in a scan, makes the command give up with `Conflict`.
