# AS4: while the whole disk failed for a moment, a patch got `Corrupt`

**Found by** an independent test of the core, by a model.

**How it showed.** Every read of `pages` failed for 2 s. A view waited and succeeded. An update that patched a cold chunk
threw `Corrupt`, and was not rerun.

**Cause.** Only readers checked whether the disk read anything at all. The read that vouches for a patch did not.

**Fix.** It checks too, and the commit gets `Unavailable`.

**Test.** `ColdPage.AS4*` fails without the fix.

**Cost.** One or two more reads when a patch meets damage.
