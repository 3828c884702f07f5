# ME10, ME11: no backup got the archive past a file

**Found by** an independent test of the fixes of [LA12](LA12-fence-rested-on-locks-and-names.md), which caused ME11, and [KD14](KD14-unwritable-archive-file.md), by a model.

**How it showed.** The archive stayed stuck after a backup if a new primary had no room to copy the newest file (ME11), or that file was read-only (ME10).

**Cause.** The fence insisted on its copy, though a backup begins a new file, which no predecessor has open. A copy kept the read-only mode.

**Fix.** For a backup the fence leaves a `.log` file that it cannot copy. A copy is writable by its owner.

**Tests.** `Cluster.full_archive.me11_*` and `Machine.short_archives.me10_*`.

**Left.** An immutable file can be neither mended from the tail nor replaced, and to pass it would give up commits. It stays stuck, and reported.
