# A small upload served more than one commit

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** An upload of 1 MiB made an object in each of two updates. With 3 MiB, the second got `NotFound`.

**Cause.** Only the erasing of its record marked an upload as used, and one of up to 2 MiB has none.

**Fix.** The client marks it once it knows that the commit took effect.

**Test.** `UploadFault.ASmallOneIsGoodForOneCommitToo`, which failed without the fix.

**Cost.** None.

**Left.** A later fix made the library ask for the outcome of a commit in doubt before it uses the upload again: see `UploadFault.MG4EvenIfTheProgramNeverLearnsOfThatCommit`. One transaction may still use a small upload twice.
