# A rerun overruled others for objects that it did not write

**Found by** an independent check of the work on contention against these files, by a model. It was never released.

**How it showed.** In two ways, both of [E60](E60-needless-conflicts.md)'s kind.

- A rerun left alone an object that its first attempt had written. Its commit overruled an update that had only read that object.
- A rerun that had written nothing was overruled, and read on. Its empty commit overruled a writer of what it had once reserved.

**Causes.** A commit certifies all its write locks, the guessed ones too. And an overruled reader commits as a new transaction, whose `Begin` repeated the reservation.

**Fix.** When its commit comes, a rerun keeps only a read lock on what it reserved and has not changed. The second `Begin` has no reservation, and names no loss.

**Tests.** `Reservations.DefeatNoReaderOfWhatTheRerunLeavesAlone` and `AreNotTakenAgainByTheCommitOfAnOverruledReader`, which failed without the fix.

**Left,** from reading. The rerun keeps its intention to write in that object's file, so it still meets an update that has scanned the file. A turn that goes unused is still certified.
