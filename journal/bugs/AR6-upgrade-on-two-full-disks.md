# AR6: after an upgrade on two full disks, drops can run out of room

**Found by** the test that came with [AR4](AR4-small-erases-on-a-disk-kept-full.md)'s fix, in one seed of 9,000. It has not been
shown on the real programs.

**How it showed.** An earlier release had left `state` and `log` each on a full disk of its own, and another program kept them full.
The fifteenth `drop_file` got `StorageFull`. Nothing was lost.

**Cause,** from a trace of each refusal. The file was empty: the scene's own writes had filled the disk before it got any pages.

1. The journal and its spare lodged in the two halves of the log's last segment, 128 KiB each. The log was then down to two
   segments and an empty one, and had no more to give.
2. The small erases left receipts, until a whole checkpoint took 116 KiB. `Space::check_state` keeps the last 12 KiB from them.
   That is the end that [AR5](AR5-state-runs-out-on-a-shared-disk.md) describes.
3. Half of those 12 KiB is for `Effect::drops`, which the store knows by a page that is cleared. Fourteen drops cleared pages, and
   were admitted. The fifteenth only erased the file's name, so it was judged as `Effect::erases`.

From reading, the same holds for a file with one object on each page, since `WriteSet::note_emptied` clears only pages of two or
more. The upgrade only makes step 2 come sooner.

**Wrong guess.** The room for drops was thought to have run out. It had not.

**Fix.** A commit already names the files that it drops, for the check-outs. The core passes that on, and the store judges it as a drop whatever it clears.

**Test.** `StoreFullDisk.AR6*` runs that seed, and fails without the fix. The scene now says which commits are drops, as the core does.

**Cost.** The drop of an empty file takes about 50 bytes of the last room, like any other. That room is finite: about 5,000 drops, if neither `state` nor `log` ever gains a byte.
