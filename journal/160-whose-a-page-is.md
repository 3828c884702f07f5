# Whose a page is

A right is to a file or an index, but all trees share file 0 and all chunks file 1. Without an owner for each such page, a limited account could not be let
write a large drawing or bind a key, which is its everyday edit. The first five options were weighed against the code, and not built.

| Option | Why not |
|---|---|
| An extent for each owner | An upload does not know its file until it is published. A client would also need a forced `TakePages` the first time that an object grew in each extent, which is a round trip that every account pays. Old extents are mixed anyway |
| A note on the page itself | Every check needs the image, so the core would wait for the disk before it gave a lock. Publishing would rewrite each page of an upload |
| The server derives owners from stubs and branches | It parses every account's redo, a stub's list may lie in pages that are not in the commit, and the result must still be stored |
| Owners as ordinary objects on map pages | Each new chunk writes a shared page, and a start or a failover must read the whole map first |
| A new kind of log record | It must be atomic with its commit, and be known to admission, standbys, the archive and restore: about twelve files |
| **An order in the commit's own redo** | Built. Revisions already do this. The store gained three lines where it applies a commit, and one entry in checkpoints and in backups |

A chunk's owner is the *page* of its stub, and not its file. The client knows that page without asking. An upload's chunks name its record, so publishing 4 GiB changes one owner.
An order takes 20 bytes of redo for each new page, and the table 8 bytes of memory.

## The engineer as a confused deputy

The first design checked only what a limited account writes. But a subcontractor can write, in its own block, a stub that lists another block's chunks. An engineer who then erases
that object erases those chunks. It need not even wait for one: any client's first upload sweeps the records that the tree of uploads lists.

| Defence | Outcome |
|---|---|
| Check each stub that a limited account writes | A long stub's list is in chunks that were written earlier as plain bytes, and a patch can change a stub without saying so |
| Every client names the owner of each chunk that it writes | The orders all lie on one page, whose redo must fit a frame. `drop_file` would have failed past 400,000 chunks |
| **A chunk changes only in a commit that also changes its stub's page** | Built. It needs no bytes, and it was already true of the library. A deputy who changes the victim's very page in the same save still gets through |

Trees are easier, since the library puts their objects whole and the serial tells the type. So a limited account's branches and donors are checked.

## Old databases

A start cannot read 600 GB, so the first `strake grant` does, online, and only if the server has written pages with no owner. It must cover the whole database, and not only
the file that is granted. Otherwise a second pass would believe the stubs that the first grantee had forged. It also passes through revisions, which may list chunks that are gone from the present.

## Wrong guesses

- I had the store refuse redo on the page of orders that is no order. A restore clears that page when a revision has "changed" it, and the store's tests use it as any page. Now only the core refuses.
- The first run failed every commit with a new page: the check for ids that were never handed out took the orders' serials for ids.
- A checkpoint reserves 8 bytes for each page that was handed out, and I took that count from the extent as it stood. The store's fuzz tests mutated it, and the reserve took all the machine's memory.
