# `adopt --new-history` on a full disk failed half way

**Found by** an earlier test by a model ([122](../122-testing-anchors-and-lineages.md)), and left then.

**How it showed.** The command changed the history, and found no room for the lineage. The folder then exited with 19 until it was adopted again with room.

**Cause.** The lineage must count last, or a crash would give an old snapshot a list that outranks the current folder. So it was also written last.

**Fix.** It is drafted first, and renamed last. With no room for the draft, the command changes nothing, unless no witness knows the folder's generation and so none is needed.

**Test.** `Machine.adoption_on_a_full_disk` fails with the program of 0.5.0.

**Cost.** None. A crash between the two steps still needs the command to be run again.
