# AS5: with an archive, one large save passes `--memory`

**Found by** an independent test of the core, by a model.

**How it showed.** Under `--memory 256MiB`, a save of 90 MiB took an idle server to 350 MiB, and one of 120 to 443. Without
an archive they took 146 and 180.

**Cause.** Beside the store's copy, `LogTail` reads the whole commit back, and `RecordWriter` encoded it whole into
one frame. It kept that buffer until the next file. The plan for memory counts neither.

**Fix, of the frame.** `RecordWriter` goes over a record twice, for its checksum and then to write it, through a buffer of 512 KiB.
The bytes on disk are the same. Peaks in MiB under a bound of 256, one run each:

| Saves | Before | After |
|---|---|---|
| One of 90 MiB | 362 | 265 |
| One of 110 MiB | 428 | 317 |
| Four of 80 MiB in a row | 331 | 249 |

**Tests.** `Machine.memory.archived_commit` failed without the fix. `RecordFile.AS5*` compares a file with frames whose
checksums are taken in one go, and guards the format. A real server was killed 24 times halfway through a frame. Its archives
verified, also with the program before the fix, and restored the last save.

**Cost.** A write may end within a frame, so a killed server leaves a cut frame more often. Readers already allowed for that.

**What that left.**

- `LogTail` still held a second copy. Two ways were weighed and not built. Reading the parts from the log as they are written
  means that the log may be reused halfway through a frame, or before a failed write is tried again. Sharing the store's copy
  touches every commit's way into the store, and does nothing for an archive that trails.
- From reading: at a start, `ArchiveWriter::resume` reads the newest file, and holds each record both as bytes and decoded.
  Measured after a kill that followed saves of 110 MiB, a start took 270 MiB with or without the fix, and once 410. With no archive it took 180.
  The known test does not show this.

**Fix, of the rest.** The archive now takes [the log's groups](../53-the-archive-takes-groups.md) as they come, so neither `LogTail` nor a start puts a commit together.
`Machine.memory.archived_commit_of_nearly_half` is the known test, with a restart added.
