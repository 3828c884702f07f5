# CB5: on a dense block, guessing took more round trips than whole pages, and a hint more still

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** A block of a CAD model took 100 round trips unaided and 142 with `Follow()`, where whole pages took 64.

**Causes.** A page of which one guessed object had come counted as cached, so it was never read ahead. And the siblings of a miss were sought
only within 512 KiB of the last misses, and never from a hint's objects.

**Fix.** Reading ahead takes every page that has not come whole. One walk of the references lasts for as long as it finds the misses at its edge, and goes on from a spent hint.
[Journal 37](../37-merging-the-read-path.md#guessing-against-whole-pages) has each step's numbers.

**Test.** `DenseBlock.*`. All four layouts failed without the fix, with 43 to 362 round trips against 16 to 54.

**What is left.** This is measured, not proved. A hint of 64 KiB for a block of 1.6 MB cost two round trips more than none, in 2 of 16 cases.
