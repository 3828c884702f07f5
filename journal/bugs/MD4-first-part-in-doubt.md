# MD4, MD9: two more commits were misreported

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** If the first part of `revert --in-parts` was not answered, it exited with 6, and the id was committed with most of the file left. And about 1 in 100
timed signals still hid `create_revision`.

**Cause.** A part counted only once it was answered. The result's constructor was Python code, in which a handler could run.

**Fix.** That revert exits with 23, and the result is built with no Python code.

**Test.** `Machine.unfinished_commands.revert_whose_first*` and `LateSignals.test_md9*`.

**Cost.** None.
