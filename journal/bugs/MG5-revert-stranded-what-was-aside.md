# MG5: any revert kept `lost --put-back` from a file's objects

**Found by** an independent test of this release's fixes, by a model. [LA14's fix](LA14-put-back-undid-a-revert.md) caused it, and it was not released.

**How it showed.** A writer made a revision after `lost --erase` and reverted to it, which changed nothing. `--put-back` then left sound objects aside.

**Cause.** A revert superseded every page of the file that was set aside.

**Fix.** It passes over those that were set aside before the revision. Their objects existed then, so the revert has no quarrel with them.

**Test.** `Machine.set_aside.a_revert_to_a_later_revision*`, which failed before.

**Cost.** None.
