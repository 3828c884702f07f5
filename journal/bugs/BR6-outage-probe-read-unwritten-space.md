# BR6: on ext4 and XFS an outage passed for damage, and `strake lost --erase` erased nearly everything

**Found by** an independent test of the disks, by a model.

**How it showed.** The device under `pages` failed every read for a while. Readers got `Corrupt`, not `Unavailable`.
`strake lost --erase` then erased over 38,000 of 40,000 sound objects, in 3 of 3 runs.

**Cause.** To tell damage from an outage, `PageFile::require_working_disk` read the file's first block, and then its last.
The last is normally reserved but unwritten, and the file system answers for it with zeros, without asking the device.
The earlier tests had the folder directly on FUSE, or on the simulated disk, where such a read fails like any other.

**Fix.** Only a block that is not all zeros shows that the disk works. It tries the start of the first slab in use, and then
each offset that is a power of two, from the highest down, until one has data or three have failed. That covers holes too.
The log and the state have no such check.

**Test.** `StoreBadImage.BR6*` fails without the fix. `StoreBadImage.E23OnlyABadSectorCountsAsDamageToAReader` expected damage
when only the file's last block could be read. It now spoils the first block and the page's own.

**Cost.** An outage takes three failed reads to recognise, not two. If bad sectors cover all the blocks that are tried, as they
may in a database of a few pages, readers get `Unavailable` and nothing can be erased.

**Limit.** The page file is read past the kernel's cache. BU1 covers file systems that refuse or ignore that. One that has a
cache of its own may still answer for a dead device.
