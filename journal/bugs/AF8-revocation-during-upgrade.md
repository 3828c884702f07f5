# AF8: a revocation during an upgrade was not archived, in silence

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** Between the stop of a 0.1 server and the first start of a new one, `strake user revoke` said nothing,
and a restore brought the account back (Z3). It was also silent after a start that could not reach the archive.

**Cause.** A folder with no `archive-link` was taken to have no archive.

**Fix.** The command warns, as it does for any archive that it cannot reach, if the folder is still that of 0.1. A
server with an archive writes an empty link before it has reached it, which warns too.

**What cannot be had.** The command cannot archive the change itself. 0.1 took the archive's path from its arguments or
its configuration, and recorded it nowhere in the folder.

**Tests.** `OldArchive.AF8*`, which failed before. The first script failed before the fix, and holds.

**Cost.** The warning also comes for a folder of 0.1 that has no archive.
