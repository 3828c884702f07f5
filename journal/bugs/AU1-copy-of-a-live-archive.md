# AU1: a copy of a live archive was called damaged

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In 7 of 10 copies that `tar --sort=name` made while others committed, `verify` and `restore` exited with 12.
`--until` got past it.

**Cause.** `end` was copied last, so it named commits that the copied files lacked.

**What cannot be had.** Such a copy is, byte for byte, a whole copy whose newest file was cut short, which must not verify (AC4).
Another name for `end` would help only tools that copy in the order of names.

**What was done.** The manual, the changelog and the error say to copy `end` first. The first script, which copies it last, still
gets the error.

**Test.** `Archive.AU1*` shows both orders.

**Cost.** A script that copies a live archive takes two steps.
