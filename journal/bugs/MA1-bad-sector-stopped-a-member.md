# A bad sector kept a member from starting

**Found by** an independent test of the cluster, by a model.

**How it showed.** It exited with 18 at every start, though wrong bytes in the same place were mended at once.

**Cause.** Recovery passed the read error on, and a member goes to the others only for damage.

**Fix.** For a member, a block of the journal or log that fails twice while the disk works is damage. A disk that fails as a whole still ends the process, so an outage of it costs no store.

**Test.** `BadSector.InTheJournalCostsACopy` and `InTheLogIsMended`. Both fail without the fix.

**Cost.** None.

**Wrong guess.** The first fix assumed that writing a block heals it. On a disk where it did not, the member mended and reopened for ever. A block now counts as mended only if it reads back right (`InTheLogCostsACopyIfWritingDoesNotHelp`).
