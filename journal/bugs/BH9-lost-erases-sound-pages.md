# BH9: on a disk whose errors come and go, `strake lost --erase` erased sound objects

**Found by** a model, following a lead from an independent test of the disks, by a model.

**How it showed.** Reads of the page file failed at random, except at its first block. One run each at 30%, 50% and 70%
erased 39 sound pages between them, with 156 objects of 24,000, and each exited with 0.

**Cause.** A page was erased if the survey and the update both found it damaged. That takes four failed reads, or two if an
outage had left a remnant ([BH4](BH4-remnant-of-an-outage.md)), and among thousands of pages some meet that by chance.

**Fix.** Before anything is erased, each damaged page is read eight more times. If any one can be read, the survey is void,
since the others may be as sound. After five surveys the command gives up with `Conflict`.

**Test.** `W5.BH9*` lost its object without the fix.

**Cost.** Eight more reads of each damaged page, which is about a minute for a sector that takes 7 s to fail. Real damage cannot
be erased while other pages keep failing and recovering.

**Limit.** Nothing can tell damage from an error that outlasts the command and spares the ends of the file.
