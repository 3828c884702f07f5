# After a power cut, a restore said that the archive's newest file was missing

**Found by** the simulator, in one of 20,000 seeds with an archive.

**How it showed.** The server was killed just as it began a file. It restarted, a backup began the next file, and the power failed. Restores then refused the archive until the server had run again.
Nothing was lost from it, but if the server's disk had gone too, the operator had no way on.

**Cause.** A sealed file that `.end` does not name means that a later one is missing. A start takes up the newest file and names it in `.end`, but did not force that before the file was sealed.

**Fix.** `.end` is forced before any seal, which is one more force for each file.

**Test.** Only the seeds cover it. The force changes their dice, so the one that found it is no guard.
