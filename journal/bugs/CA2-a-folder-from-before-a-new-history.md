# CA2, again: a folder from before a new history had good health

**Found by** an independent test of the fixes of CA2 and CA4, by a model.

**How it showed.** A disk was rolled back to before `adopt --new-history`, and served with the archive that had the later history. Health was ok.
So it was for the folder from before a restore.

**Cause.** A server looked only at its own history's folder of the archive.

**Fix.** Before a run first writes to the archive, it looks for another history with the same origin, whose first commit is later than the time in its own
`.end`. `archive-state` records it, so a restart does not clear the problem, and a backup does.

A first try failed its test: an adopted history's archive begins by repeating the old one's last commits, so those no longer count. A second missed
restores, which log the accounts after their commits.

**What was rejected.** Halting: a trial restore that was served with the same archive while the original was stopped looks just the same, and so
does going back on purpose after a bad restore. A problem that nothing clears, for the same reason. Comparing only the two `.end` files: a trial that
runs beside the original would raise it at each start.

**What remains.** A scheduled backup clears the problem too. It relies on the clocks of the two servers, and on the origin, which the files of 0.2 lack.

**Tests.** `LaterHistory.IsAProblemForTheFolderThatItLeftUntilABackup`, which failed before, and `IsNoProblemIf*`, which guards against false alarms.
The first also checks that a restore does not say "this is not the newest state" of a history that ended before the restored commit, as it used to.
