# A moved archive and an adopted folder were not forced (MC4, MC5)

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A power cut soon after a move emptied the archive's older files, though health was good. After `adopt` it emptied `archive-state` and `generation`.

**Cause.** Only the newest file and the keys were forced. `cp` and `mv` force nothing.

**Fix.** The survey forces each file that it comes to rely on, and all of them at a new place. `adopt` forces each of the folder's files.

**Test.** `Machine.short_archives.one_that_has_just_been_moved_outlasts_a_power_cut` and `an_adopted_folder_knows_its_archive_after_a_power_cut` fail at 34b6c220.

**Cost.** At each start, one force for each file since the last backup.

**What failed.** Forcing only the files since the last backup, which lost those of earlier backups.
