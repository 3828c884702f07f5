# BR1: `strake lost --erase` erased a readable page without reading it once

**Found by** an independent test of the disks, by a model.

**How it showed.** A sector took 2 s to fail, and recovered while the server was trying it again. `strake lost --erase`
then erased its 32 objects in half a second, with no read of the sector.

**Cause.** One thread at a time tries an image that is slow to fail, and other readers get a remnant at once. The command took
eight such answers for the eight failed reads that [BH9](BH9-lost-erases-sound-pages.md)'s fix asks for.

**Fix.** A reader's remnant says whether the image went untried (`Remnant::Loss::untried`, in a field that readers did not use).
The command does not count such an answer, and asks again until it gets a turn. Nothing stored changes.

**Test.** `W5.BR1*` lost its object without the fix.

**Cost.** The command waits for the server's own tries. If other readers keep it from a turn for ten minutes, it gives up with
`Conflict`, before it has erased that survey's pages.
