# AC2: copying the old files to a new archive folder destroyed commits

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** The first file of the new folder had the name of the old newest one, so `cp` replaced 30 MB of archived
commits with 20 KB.

**Cause.** A file's name had to be its first commit, and a new folder began where the old newest file did.

**Fix.** A name may be later than the first commit, which the header gives. Where the newest file is not in the folder,
names follow it, and every commit of earlier runs too, so they do not depend on `archive-state`. The file holds all
that the log has.

**What was rejected.** Beginning one commit later, which loses that commit if the old file is empty. A suffix, which
would break programs that read names as numbers.

**Tests.** `ArchiveFiles.AC2*` and `Archive.AC2*`. The first script holds. Since a backup now begins a file (AC3), it has
to wait for a third file to set its scene.

**Cost.** A new folder is given the whole log, which may repeat up to 3 GiB of the old one. A database that first gets an
archive after its first run has such a late name too.
