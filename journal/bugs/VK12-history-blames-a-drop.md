# VK12: `history` blamed a drop for ids that were gone, or never existed

**Found by** the trail's own design, and shown again by an independent test by a model.

**How it showed.** The history of an object that was erased last year named whoever dropped its file today.

**Cause.** The log has one *clear* for each emptied page, and left out the erases that follow it, so that a drop fits on a full disk. The trail is derived from the log.

**Fix.** The server logs the runs of erased serials as the clear's bytes, which every earlier reader of redo ignores. The trail keeps them, and `history` goes by them. `commits` still gives only the emptied files.
Libraries of 0.5.0 already send those erases. [Entry 300](../300-format-7.md) has the other ways.

**Test.** `KeptTrail.ADropIsInTheHistoryOnlyOfWhatItErased` fails without it. It also checks a restart, the archive and a backup.

**Cost.** About 3 bytes of log and 3 of trail for each emptied page, beside the log's 16.

**What stays.** A damaged page, and a drop that 0.5.0 logged, have no such runs. The server takes the client's word for them, as it does for watchers, so a modified client with the right to drop a file could keep an id's history
from naming it. `commits` still names that account and the file.
