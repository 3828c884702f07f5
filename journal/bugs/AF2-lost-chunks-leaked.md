# AF2: the chunks of a lost large object stayed for good

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** After the page with the stub of a 30 MiB object was dropped or erased, every backup still held the 30
MiB.

**Cause.** Only a stub says whose a chunk is.

**Fix.** `strake lost --erase` ends by reading one state whole, and erases the chunks that no stub or upload lists. It
erases none if it meets damage, since that page may heal, or if a restore has replaced the history.

**What was rejected.** Freeing them in `drop_file`, which would have to read and lock every file. Its chunks wait for
the command.

**Tests.** `LeftChunks.AF2*`. Two failed before, and the third shows what must stay. The first script failed before the
fix, and holds.

**Cost.** `--erase` reads the database once more.

**Still open.** The chunks that `drop_file` leaves: `Known.AF2*`. A chunk does not name its object or its file, so only a read of
the whole database shows that it has no owner. A note in each chunk would change the format, and miss those already stored. A sweep
that the server began by itself would erase data with nobody asking, to save only space.

**Tried since.** Running the command's sweep straight after the drop makes the known test pass. It took 2.7 s for 500 MB, so most of an hour at 600 GB, for which a commit cannot wait
and a program need not live. `LeftChunks.AF2OfADroppedFile*` also requires that the chunks stay until someone asks. It was not built in.
