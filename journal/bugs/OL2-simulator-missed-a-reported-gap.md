# OL2: the simulator missed a gap that had been reported

**Found by** seed 93401813 with `--cluster --archive`, at 8b92fd55.

**How it showed.** "A restore fails: the archive lacks commits 42 to 56."

**Cause.** The product was right. A primary whose archive had stalled dropped its log at the limit, and reported the gap just after it was replaced. The simulator asked only its successor, which still reported that it was behind.

**Fix.** It asks every primary that still runs. The seed then passes at that commit.

**Test.** None of its own, as the fault was in a test.

**Cost.** None.
