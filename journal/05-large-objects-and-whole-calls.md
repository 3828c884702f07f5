# Large objects in small commits, and calls that undo themselves

## Uploads

**Problem.** An object of 4 GiB must appear atomically, in bounded memory at both ends. The server
holds a commit's redo in memory until it is certified.

| Option | Against it |
|---|---|
| One commit, spooled to the server's disk | A second path through the log and recovery, and a long wait for other commits |
| Chunks committed beforehand, with a timer to collect orphans | No timeout suits both a slow link and a full disk |
| Chunks committed beforehand, under a record that the uploader claims | An orphan stays until the next upload |

We built only the third, which needs nothing new from the server. A claim ends exactly when its
session does, so trying to erase a record is itself the test of whether its writer lives. `strake
put` stored 4 GiB with 31 MB of memory, and `strake get` returned it with 47 MB.

The stub lists pages, not runs of pages. Runs would be shorter, but uploaders that take pages in turn
can leave as many runs as pages, so the second level would be needed anyway.

**A wrong guess.** We first discarded an upload in its destructor. One declared inside the function
given to `update` is destroyed before the commit, and would have fought its own transaction. The
transaction now shares it until the end.

## Calls that undo themselves

**Problem.** Writing a large object or splitting a leaf is many writes. If the transaction's size
limit stopped one halfway, and the program caught the error and committed, half an object was saved.

We could have failed the whole transaction. But savepoints needed an undo list in the write set
anyway, so each call now takes a mark and rolls back to it if it throws. That costs one entry for
each write, and gives one rule for every refusal: the call changed nothing.
