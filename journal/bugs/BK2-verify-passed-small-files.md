# BK2: `verify` passed a database's small files unread

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `verify DIR` said ok with `archive-state` zeroed, or with a bad sector in it, in `archive-link` or in `address`.
The server then could not archive, kept reporting a problem after a backup, or did not start.

**Cause.** `verify` read only the keys, the accounts and the store. The server gave up at one bad block of `archive-state`, although
it has two, and read `archive-link` before it would replace it.

**Fix.** `verify` reads all three. The server takes the other block of `archive-state`, as it does after rot, and its next write makes
a new file. It replaces a link that it cannot read.

**What was left.** With both blocks lost the archive stays stuck, and the message says to remove the file: a blank state could hide a gap.
An unreadable `address` refuses the start, since it may say that the folder is an old disk. That file and the link have no checksum,
so `verify` finds only bad sectors in them. A server rewrites wrong text in either.

**Tests.** `FaultyArchive.BK2*`, which both failed before, as did the first script.

**Cost.** The other block may be one write older, so the server may answer for the archive back to the backup before the last.
