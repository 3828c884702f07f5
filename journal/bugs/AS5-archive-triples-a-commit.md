# AS5: with an archive, one large save passes `--memory`

**Found by** an independent test of the core, by a model. **Open.**

**How it showed.** Under `--memory 256MiB`, a save of 90 MiB took an idle server to 350 MiB, and one of 120 to 443. Without
an archive they took 146 and 180.

**Cause,** from reading. Beside the store's copy, `LogTail` reads the whole commit back, and `ArchiveWriter` encodes it whole into
one frame. The plan for memory counts neither.

**What a fix needs.** A commit is one record of the archive, under one checksum. It would have to be read from the log and
written in parts. That was not tried.

**Test.** `Known.AS5_archive_triples_a_commit`.
