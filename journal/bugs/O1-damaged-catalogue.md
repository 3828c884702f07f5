# O1: erasing a damaged page of the catalogue disabled every file

**Found by** an independent test of the operator's tools, by a model. W5's fix caused it.

**How it showed.** After one rotten page and `strake lost --erase`, health was ok. But every file was `NotFound`, or
`strake dump` exited 0 with none of the objects.

**Cause.** One tree maps names to files and another lists the files. The command made each tree sound by itself, and
never made them agree. A dump finds objects through the names.

**Fix.** The same commit now mends the catalogue. Named files are listed again. A file or index that has no name gets
one, and a file that is in neither tree is found by its objects. For this, a transaction's reads show a page that it has cleared.

**What was weighed.** A second commit would have needed no change to reads, but a kill between the two would have left
the bug.

**Tests.** `Catalogue.O1*`, which all fail if the catalogue is not mended. The first script failed before the fix and holds now, in both modes.

**Cost.** None, unless a tree is damaged.
