# KD11: a full btrfs or reflinked XFS disk refuses erases

**Found by** a reading of the manual, by a model. **Open.** Nothing is lost.

**Cause.** A snapshot or copy shares the reserve that lies inside the files. Writing there then takes new space, and erasing frees none.

**Tried.** Commits and cleaning were let go on until half of the ballast was gone. On XFS 20,000 small erases then passed, on 20 to 24 MiB, since the small log was soon all rewritten.
On btrfs the tenth was refused, with 44 MiB given up for nothing: the snapshot shared the ballast too.

**Why it was not kept.** It helps only while the log and the pages to fold are smaller than that half. And it halves what keeps the server from stopping when the disk fills under load.
A cure would have to copy every shared block before the disk fills, which no server can be sure of.

**Test.** `KD11_no_erase_on_a_full_copying_disk`.
