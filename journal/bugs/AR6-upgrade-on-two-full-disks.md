# AR6: after an upgrade on two full disks, drops can run out of room

**Found by** the test that came with [AR4](AR4-small-erases-on-a-disk-kept-full.md)'s fix, in one seed of 9,000. **Open.** It has not been
shown on the real programs.

**How it showed.** An earlier release had left `state` and `log` each on a full disk of its own, and another program kept them full.
The fifteenth `drop_file` got `StorageFull`. Nothing was lost.

**Cause.** Such a database has only a little room for drops, and dropping frees none on those two disks. No fix has been tried.

**Test.** `AR6_upgrade_on_two_full_disks`.
