# W6: damage to the last group dropped its commits silently

**Found by** an earlier independent test, by a model.

**How it showed.** A commit, a kill and one flipped bit turned an outcome from committed to aborted.

**Cause.** Nothing follows the last group to prove that it was forced, so damage looked like a torn write.

**Fix.** Each group ends with the exclusive or of its blocks. The checksum of its records is a sum over the blocks, so
one pass finds the wrong one. If that is the first, the header is found by adding up the blocks that follow. Recovery
writes the block back before it logs anything.

**What cannot be noticed.** A power cut may spoil any blocks of the group in flight. So a group with two wrong blocks
is exactly what a cut can leave of one that was never acknowledged, and refusing it would make power cuts need an
operator. Telling them apart takes a second force before each acknowledgement. The empty group after 0.1 s and the
recorded end (W11) bound the window.

**Tests.** `StoreLogEnd.W6*` damage each block of groups of three sizes, and failed without the repair. The first case
was rerun on the real programs, with a changed byte and with a whole random block: 5 of 5 commits survived.
`Migration/EachStep` cuts the power at each step of the move to format 3.

**Why the simulator missed it.** It never damages forced log. Its power cuts now reach the repair.

**Cost.** File format 3, and 4 KiB more for each force of the log. That doubles the log of a lone small commit, and
halves how many of those the backlog holds. It was not timed. Tests that count blocks of log were adjusted. Damage
before the last group is still refused, not repaired.
