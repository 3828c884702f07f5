# AF7: the torn end of a format 1 archive was called damage

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** With the last write of 0.1's archive left as zeros, `verify` and `restore` exited with 12. So did
0.1's own `verify`.

**Cause.** C3's fix needs the file `end`, which format 1 lacks.

**Fix.** With no `end`, zeros from a record's boundary up to the newest file's end are its end. At first zeros within a
record counted too, which hid rot (AJ3).

**What cannot be had.** A tear within a record, or one that leaves other bytes, or a hole before later blocks, looks just like rot in forced
records. It is still reported, with the `--until` that restores all before it.

**Tests.** `OldArchive.AF7*`, which failed before. The first script failed before the fix, and holds.

**Cost.** None.
