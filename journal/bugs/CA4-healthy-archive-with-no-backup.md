# CA4, the server's half: health was good with no backup to carry forward

**Found by** an independent test of the release, by a model.

**How it showed.** After a restore, health was ok, though no backup could be carried into the new history. So it was with a new archive.

**Cause.** Until a backup finished, the server held the archive to its own first file, and did not record which of the two it was.

**Fix.** `archive-state` records that no backup has finished, and health has a problem until one does. The first backup also replaces the
commit that the archive must reach back to. Taking the later of the two would hide a gap after a backup that began before the archive did.

The field comes last and is zero in what 0.2.0 wrote, so an upgraded database gets no false problem. `SlotFile` padded an older value only to
the size of an empty one, which is too little when it has optional fields, and now pads it to a block.

**What remains.** Earlier releases did not record whether they had a backup, so a database that they left with none is not reported.

**Tests.** `*LacksABackupUntilOneFinishes`, which failed before, and `Machine.archive_after_upgrade`. The restore's half is
[here](CA4-restore-hid-a-later-history.md).
