# A revert erased a page that it could not read

**Found by** an independent test by a model.

**How it showed.** `strake revert` exited with 0, and 35 objects that both states had were gone. Their page had once been set aside, and failed two reads late in the revert.

**Cause.** A revert rewrites such a page whole, to tell `lost --put-back` that it has changed. It wrote only the part that it could read, which was nothing.

**Fix.** It throws `Corrupt` unless the page is whole. The other places that clear a page are meant to erase it: `drop_file`, and `lost --erase`, which sets it aside first.

**Test.** `PassingDamage.ARevertErasesNoPageWhicheverOfItsReadsFail`, which lets the page fail from each read in turn. It fails without the fix.
