# BL2: the page file passed the bound that the manual gave

**Found by** an independent test of the fixes of BD1 to BD3, by a model. **Open,** as part of AH1.

**How it showed.** On a roomy disk, 314 MB were rewritten under a long view. The file reached 1,992 MB, where `sizing.md` gave 1,564.
With 199 MB and two writers of 90 MB saves it reached 998 MB, for 938. Nothing was refused or lost.

**Causes.** The formula had been read from the code, and missed two things.

- The limit on unfolded redo is twice the live bytes of the slabs, and those include what views keep. The file keeps room for that limit.
- One large commit may take the backlog past its limit, and the file also grows for one that waits, or did in the last four seconds.

**Why it stays.** No fix was built. A lower limit under views changes when pages are folded, which is how BD1 and BD2 came about.
The room for the second commit is needed whenever a second writer waits. The manual's formula now has both terms, and gives 2,423 and 1,060 MB.

**Tests.** `Known.AH1_page_file_over_its_bound.long_view` and `.large_saves`.
