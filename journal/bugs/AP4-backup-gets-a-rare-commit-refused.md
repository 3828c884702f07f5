# AP4: a backup on a tight disk still gets a rare commit refused

**Found by** an independent test of recent fixes, by a model. It is open, and no fix has been tried.

**How it showed.** AJ8's case: a disk of 400 MB with 170 MB live, two editors and slow backups. Over 94 backups, 5 commits got
`StorageFull`. With no backups, none of 30,000 did.

**Cause.** Not established. The tester read two candidates from the code. `note_compacted()` zeroes `left_by_backups_`
whenever `compacted` is false, which includes a step that did not get the `compacting_` job. And `survey()` reads `slabs` before
`shelved`, so a check can see the room in neither figure.

**Test.** `Known.AP4_backup_gets_commit_refused`. It makes about eight backups, so most runs pass.
