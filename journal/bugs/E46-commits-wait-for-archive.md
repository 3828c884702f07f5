# E46: a slow archive held up every commit

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With little room on the database's disk and an archive whose forces took 3 s, commits waited 26 s
of 35, with health ok.

**Cause.** The log was let go only after 5 s with no progress at all, and any read counted as progress.

**Fix.** When the disk is short and the archive holds a whole segment, it has 0.3 s on a steady clock to pass the
point that was needed. A slow archive is reported (E51).

**Tests.** `LogTail.SlowFollowerOnAFullDiskHoldsNoCommitForASecond` failed with the time of day in place of the
steady clock; `FaultyArchive.E46ThatStallsIsReportedBeforeACommitGoesWithoutIt` failed with the earlier program.
`tests/machine/slow_archive.py` has the first steps. The first case was rerun: 681 commits, and no wait over 1 s.

**Cost.** On a full disk the archive gets a gap sooner.
