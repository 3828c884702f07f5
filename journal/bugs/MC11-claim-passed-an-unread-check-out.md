# MC11: a claim passed a check-out that could not be read

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The page of check-outs read badly at a start, and another account claimed a part that was checked out. Its owner's save later got `Claimed`.

**Cause.** Only commits and the listing asked whether the table had been loaded.

**Fix.** A claim asks too, unless it is an upload's own. Also, `lost --erase` no longer says that this page is set aside.

**Test.** `Machine.unread_check_outs.*`, which failed before.

**Cost.** Claims get `Corrupt` for as long as saves do.
