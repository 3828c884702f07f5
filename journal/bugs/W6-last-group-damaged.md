# W6: damage to the last group dropped its commits silently

**Found by** an earlier independent test, by a model.

**How it showed.** A commit, a kill and one flipped bit turned an outcome from committed to aborted.

**Cause.** Nothing follows the last group to prove that it was forced, so damage looked like a torn write.

**Fix.** Each group ends with the exclusive or of its blocks. The checksum of its records is a sum over the blocks, so
one pass finds the wrong one. If that is the first, the header is found by adding up the blocks that follow. Recovery
writes the block back before it logs anything.

**What went wrong.** Parity alone left a gap. A power cut may spoil any blocks of the group in flight, so a group with
two wrong blocks is exactly what a cut can leave of one that was never acknowledged. This was first stated as a limit
of one server, but it is only a limit of one force. W11's second force now tells the two apart.

**Tests.** `StoreLogEnd.W6*` damage each block of groups of three sizes, and failed without the repair. The first case
was rerun on the real programs, with a changed byte and with a whole random block: 5 of 5 commits survived.
`W6NoDamageToAnAcknowledgedGroupPassesForATear` loses each set of two or more blocks. `Migration/EachStep` cuts the power at each step of the move to format 3.

**Why the simulator missed it.** It never damages forced log. Its power cuts now reach the repair.

**Cost.** File format 3, and 4 KiB more for each force of the log. That doubles the log of a lone small commit, and
halves how many of those the backlog holds. It was not timed. Tests that count blocks of log were adjusted. Damage
before the last group is still refused, not repaired.
