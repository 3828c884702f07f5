# BU1: where reads go through the kernel's cache, an outage still passed for damage

**Found by** an independent test of the fix for BR6, by a model.

**How it showed.** `pages` was on ext4 with `data=journal`, and the device failed every read. Readers got `Corrupt`, and
`strake lost --erase` erased over 39,000 of 40,000 sound objects, in 3 of 3 runs.

**Cause.** In that mode ext4 accepts `O_DIRECT` and ignores it. Once the block that `PageFile::require_working_disk` tries first
was cached, it could be read without the device. The same held where `O_DIRECT` is refused. Recovery's `forget_cached` (E56) made
the same mistake: it took an accepted flag as proof that there was no cache to drop.

**Fix.** `File::uncache` drops the 2 MiB around a block, and asks `mincore` whether the block has gone. One that stays, because it is
dirty, mapped or held by a journal, is passed over. If no block is left to try, as on tmpfs, a bad checksum is damage and a read error
is an outage. A start now drops the cache on every file system. The systemd unit allows `mincore`.

**Tests.** Three of the four `*BU1*` in `system_test` fail without the fix. The fourth checks that damage is still found.

**Cost.** A few system calls for each block that is tried, and two for each file at a start.

**Limits.** A cache other than the page cache, such as that of ZFS or of a controller, may still answer for a dead device.
Where `mmap` or `mincore` is refused, the drop is trusted.
