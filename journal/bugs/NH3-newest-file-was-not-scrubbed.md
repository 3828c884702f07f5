# NH3: rot in the archive's newest file went unseen

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** Health was good, and a restore stopped at the rot.

**Cause.** The scrub read only sealed files.

**Fix.** It also reads the newest, as far as that has been forced, every 5 s or as its share of the time allows. It reads through the system's cache, like a restore.

**Test.** `Machine.rot_in_the_newest_file.*` failed as an expected failure.

**Cost.** Up to a twentieth of a core, and those reads if the file is not cached.
