# A caught `Denied` from a write let the rest of the update commit

**Found by** an independent test by a model.

**How it showed.** A function caught `Denied` from a write to a file that it might not even read. Its other writes were saved, though the header says that the transaction has failed.

**Cause.** That denial comes from the read with which a write begins, and a denied read leaves the transaction open.

**Fix.** `Denied` from any call that changes something fails the transaction. It needs the new library.

**Test.** `LimitedCalls.ADeniedWriteFailsItsUpdateThoughItIsCaught` fails without it.

**Cost.** A program that tried a write in order to learn whether it may must now try a read first.
