# E48: memory grew for good with dropped files and reruns

**Found by** an independent test, by a model; the verdicts from reading. It is much smaller, and still open.

**How it showed.** Each file that was created and dropped kept 4 kB. By arithmetic, a year of reruns kept 4.6 GB.

**Cause.** A file has an extent of its own, and the page table gave it rows for all 256 pages. A run that does
not commit leaves a gap in its session's sequences, and each gap took 16 bytes and spare capacity.

**Fix.** An extent gets rows in four stretches, the first of 8 pages. All but a session's newest ranges are
packed (`state/packed_ranges`), at about 4 bytes each by arithmetic. That also replaces E20's set of late
sequences, since one now moves only its block. Nothing on disk changes.

**Tests.** `Machine.memory.dropped_files` failed without the fix. `StoreLedger.E48*` checks the packed verdicts
against a set; no test measures their size.

**Cost.** 24 bytes more for each extent.

**Open** (`Known.E48_memory_never_returned`). A dropped file keeps about 350 bytes, a gap about 4 and a session
that has committed about 150. These ways to reach zero were worked through, and not built:

- Free a dropped file's rows. They hold the versions that cached copies and replay are checked against, and are
  read with no lock. Its extent must stay too, so that no id is given out twice.
- Leave old verdicts in the journal alone. One rotten block would then take answers away for good (P5), where
  now the next whole checkpoint writes them again from memory.
- Have a rerun reuse its id. `Transaction::id()` answers after the end, so that id must stay aborted.

A last review before the release changed nothing. What is left is what keeps two promises: P5 answers for any id of a
history, and an id is never given out twice. Each way above trades one of those, or a read with no lock, for memory:
a million sessions keep 150 MB, and a million dropped files under 500.
