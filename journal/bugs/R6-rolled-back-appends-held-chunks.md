# R6: appends that were rolled back made each later one keep a copy of its chunk

**Found by** an independent test of the clients, by a model.

**How it showed.** 2 MB of appends, with a savepoint and a rolled-back append before each, took 900 MB.

**Cause.** Versions of a chunk share their bytes, which were never overwritten. After a roll-back the next append
therefore copied them.

**Fix.** The shared room knows which versions are still in use, and reuses what lies beyond them. With a savepoint in
force, a patch that is not an append still keeps a version, as the header says.

**Test.** `UpdateMemory.R6DoesNotGrow...` fails without the fix. The first case was rerun, and holds.

**Cost.** One more small allocation for each patch.
