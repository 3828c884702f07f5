# After 0.4.0 had gone back to an earlier folder, the wrong copy passed for current

**Found by** an independent test by a model (VD2, VD6 and VD7).

All three had one cause. Release 0.4.0 records a takeover as `A-replaced-by-B`, and later releases as tenures. The code took every record to be older than every tenure, and 0.4.0's numbers for an order of histories.

| | How it showed | Fix |
|---|---|---|
| VD2 | An operator upgraded, went back by the old backup, and upgraded again. The current folder exited with 19, the one that was given up served, and a restore of its backup exited with 0 | A replaced history gets a tenure only by listing its successor. So a tenure that does not is older than the record, and has ended. So have those that replaced it and know no better. The next takeover removes them |
| VD6 | A backup of a history that 0.4.0 had given up restored with no warning, without the live history's commits and revocations | The live history had the lower number. Any tenure is later than a history that has none, so the number no longer excuses one |
| VD7 | To go back from a restore by 0.4.0, `adopt --current` had to be run twice | The new generation listed the anchor's number, but the archive knows that history by its id. It now lists both |

For VD7, `adopt --current` could have asked the archive always. But it is also the command for a plain copy, whose operator may know of no later history, and must not take the archive from one.

**Tests.** `Takeover.ThatRelease04MadeAfterAnUpgradeEndsTheUpgradedFoldersTenure`, `ThatRelease04UndidLeavesTheLaterHistorysBackupShort` and `ThatRelease04RecordedIsUndoneByOneAdoptionOnTheSameMachine`. Each fails with the program of 0.5.0.

**Cost.** Reading the tenures also lists the histories' folders. Whoever met VD2 and went on with the folder that had been given up gets exit 19 once, and runs `adopt --current`.
