# D5: `drop_file` erased a claimed object on a damaged page

**Found by** an independent test of the fix for W5, by a model.

**How it showed.** One client claimed an object from its cached copy of a page that had rotted. Another dropped the
file, and was not refused.

**Cause.** The new clear changes every object of a page, but claims were checked against the serials that the redo names.

**Fix.** Claims, like locks, are checked against all that the redo changes.

**Test.** `W5.D5ALostObjectThatIsClaimedIsNotDropped`, which fails without the fix. The first script, which
failed, now holds. **Cost.** None.
