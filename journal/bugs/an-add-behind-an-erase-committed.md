# An add that waited for an erase of its object committed

**Found** before any release had it. [The fix for uncached pages](adds-to-uncached-pages-never-committed.md) brought it in.

**How it showed.** One commit erased a total, and waited for its force. Another added to that total, and waited for the first. If the server's cache
did not keep the page, the second then committed too: its other writes were saved, and its add did nothing.

**Cause.** The store began to read a commit's pages as the commit arrived, before it had its X locks. That read still showed the object, and the add was checked against it.

**Fix.** A part with adds is read only once it has its locks (7d28d74). Other parts are still read early.

**Test.** `AddRules.OneThatWaitsForAnEraseOfItsUncachedObjectIsRefused`, which failed without the fix.

**Cost.** For adds to uncached pages, the read no longer overlaps the wait for locks.
