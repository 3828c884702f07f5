# CA11c: `--put-back` misjudged the keys of an index that was lost whole

**Found by** an independent test, by a model, before any release had it.

**How it showed.** Two ways, both for an index that `--put-back` has to make again.

- If some of its leaves could be read only later, their keys were left aside for good, though no user had touched the index. A random test against a model found this.
- A key from an earlier loss came back, though a user had bound and unbound it before the index was lost. This was found by reading.

**Cause.** Every key of a tree that had just been made again was taken as wanted, and the new leaves were not set aside, so nothing noted later changes.

**Fix.** Only keys that were lost with the tree return unchecked. While any page of a tree is unread, the commit sets the new root and leaves aside,
and a later run judges keys by those. A run that finds that another has finished meanwhile now also exits with 0.

**Left.** If the leaf that took a key over is lost and erased in its turn, the key is printed and left aside, as after a split.

**Tests.** `WholeLostIndex.*` fail without the fix.
