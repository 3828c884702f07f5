# KB12: two cures for passing read errors had no test

**Found by** a reading of the journal, by a model.

**Fix.** `W5.H4ARepairEnds*` and `StoreBadImage.H4APageIsMended*` each fail with their cure taken out. Both cures were sound.

**Open.** The archive's seeds still fail no reads. Only `Machine.unreadable_archive_file.*` and its neighbours do, on the real programs.
