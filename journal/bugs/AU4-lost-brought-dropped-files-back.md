# AU4: `strake lost --erase` brought dropped files back

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A leaf of the list of file ids had rotted. Of 42 files that were dropped while the command read the pages, 10 came back, empty, and
were reported as having lost their names.

**Cause.** A file that had objects and is in neither list is taken to have lost its name. Whether it had objects came from the survey,
which is older.

**Fix.** Such a file is named only if it still has an object.

**Test.** `Catalogue.AU4*`, which failed before.

**Cost.** The command reads the pages of such a file again.

**A fault of that fix**, found by a model's reading. A page that could not be read just then counted as empty, so its file stayed
without a name. A damaged page now counts as having objects (`Catalogue.AU4AFileThatCannot*`, which failed before). At worst, a dropped
file comes back empty.
