# E23: one unreadable sector stopped the server at every start

**Found by** independent tests of storage and of the system, by models.

**How it showed.** One block of the page file answered EIO. The server exited 18 at once after each start. So it
did for one copy of the root, and for log that was never written.

**Cause.** Maintenance took every failed operation for a failed write, and the warming of the cache reads every slab.

**Fix, for the page file.** A read that fails counts as a failed checksum, so the page becomes a remnant (see W5).
The error may pass, so the remnant keeps the place of the image and the redo that it could not apply, and that place
is not reused. Each read of the page tries the image again, and the cleaner stores the page anew once it is whole.

**Fix, for the root and the log.** Each copy of the root is read by itself. In the log, an unreadable block is passed
over only beyond the end, and one in the last group is rebuilt from parity.

**Tests.** `StoreLogEnd.E23*`, `StoreBadImage.E23NothingIsLostIfTheErrorPasses` and `StoreBadImages.E23SpellsOfReadErrorsLoseNothing`.
The simulator now fails all reads of pages for a while, and its audit then demands every object. Both scripts that
showed the bug hold.

**Wrong guesses.** At first a disk that failed every read gave readers `Corrupt`. A load under power cuts showed
that, and they get `Unavailable` again. Eight layers of remnants seemed ample. While every read fails, each fold adds one.

**Cost.** A slab with a damaged image is not reused until the page is whole.
