# H3: a failed `adopt` removed the folder's mark

**Found by** an independent test of storage, by a model.

**How it showed.** `strake adopt --current` on a full XFS failed, and the folder, which had been servable, was then
refused as a copy.

**Cause.** It removed each part's mark before it made the new one, even if the old one was true.

**Fix.** A folder that is no copy keeps its marks, so adopting it needs no room. A copy gets all three new marks
before any old one goes. If one finds no room, the others are removed, and a new history is taken back out of the
root.

**Tests.** `Machine.failed_commands.adopt_on_a_full_xfs` failed with the earlier program. The first script was lost,
and this one takes its steps. `StoreCopy.H3*` run out of room at each mark.

**Cost.** None. A copy of format 1 whose `adopt --new-history` fails this way is left at format 3.
