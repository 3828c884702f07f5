# One bad byte in `.end` restored an aborted commit

**Found by** an independent test, by a model. It was never released.

**How it showed.** The server was killed once the archive's tail had a commit that the log lacked. Started without its archive, it said that the
commit had aborted. With a byte flipped in either block of `.end`, `verify` passed and a restore had that commit. The other way round, a power cut with
damage to the newer block and to the tail's last commit restored one commit too few, and said nothing.

**Cause.** One block alone said how much of the tail counts. A reader that found a bad block could not know what it had held, and took all that was sound.

**Fix.** Each block of `.end` has a twin, written in the same force, and nothing past the end ever counts. To refuse such an archive instead would have
made a torn block, and so a power cut, need an operator.

**Tests.** `ArchiveWithATail.ACommitThatTheLogNeverForcedCountsForNothing`, `NoDamageToItsTailAndEndMakesAPowerCutLoseACommitUnnoticed` and
`ProvesADiskOldAfterAPowerCutThoughItsEndIsDamaged` fail without it.

**Cost.** One more block in the second round's force of the archive: a median of 587 µs against 557, in a small program on a busy machine.
Damage to both a block and its twin, with a power cut, still undoes that block's write.
