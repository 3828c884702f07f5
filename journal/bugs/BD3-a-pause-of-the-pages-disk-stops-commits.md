# BD3: a pause of the pages' disk stopped every commit

**Found by** an independent test of the fix of AR4, by a model. That fix caused it.

**How it showed.** With 1 GB freshly loaded and rewrites of 12 MB/s, `pages` paused for 6 s. No commit ended for about 4 s,
with the cleaner far below its limit. Nothing was lost.

**Cause.** A commit waits until the page file has room for it, and growing that file needs its disk. It kept only a quarter
of the needed room in hand, which is 8 MiB after a quiet spell.

**Fix.** On a roomy disk it keeps three times what the backlog may add, and reaches at least 4/3 of its live bytes. It keeps no more
than the backlog's limit leaves, or than a quarter of the disk's spare room. The script's longest pause is 0.01 s.

**Test.** `StoreRoomyDisk.BD3*`. `StoreQueuedStates.CommitsDoNotWait*` now uses up the room in hand before it expects its refusal.

**Cost.** The file is larger under load (AH1), and is 4/3 of its live bytes at rest, or 3 GiB more than it needs if that is less.

**Open** (`Known.BD3*`). A pause that outlasts the room in hand still stops commits early, and soonest in a small database. Room for the whole
limit would end that, but would keep every file of under 1.6 GB at three times its live bytes, even at rest.
Under load the log ran out too, which [entry 56](../56-slack-for-the-cleaner.md) mends.

**Tried since.** With the whole limit in hand the known test passes, but `StorePages.AH1*` fails: the file is 1.66 times its live bytes, where the manual allows 1.5.
Admitting on the disk's free space instead gives up AR4's rule, that no other program can take the room of admitted redo. Each cure breaks another promise, so neither was kept.
