# MF8: a bare mount point passed for the archive after a restore

**Found by** an independent test of [KA15's fix](KA15-bare-mount-point-taken-for-the-archive.md), by a model.

**How it showed.** A backup was restored with no archive, and served while the archive's disk was not mounted. It archived onto its own disk, in good health.

**Cause.** Such a restore did not note the archive's usual place, so that its server would not wait for an archive that had been lost.

**Fix.** Every restore notes it. If the restore was given no archive, the server does not wait, but reports an empty folder there as stuck.

**Test.** `Machine.bare_mount_point_after_a_restore`.

**Cost.** A lost archive looks the same, so to begin one at the same path an operator makes the folder that the problem names.
