# A revert missed the objects that its own drop could not read

**Found by** two independent tests by a model (WB1, WC4).

**How it showed.** One update dropped a file and reverted it. A page failed to read during the drop only. The update committed, and the file had 266 of the revision's 300 objects.

**Cause.** A drop clears a page that it cannot read, and so records no write of its objects. A revert mends only what differs between two states, and what its update has written.

**Fix.** For a page that the update has cleared, all of the revision's objects on it count as written. If the revision's page cannot be read either, the revert throws `Corrupt`.

**Test.** `PassingDamage.ARevertRevivesWhatItsOwnDropCouldNotRead`, which fails without the fix.
