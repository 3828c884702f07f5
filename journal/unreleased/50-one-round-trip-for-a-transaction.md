# One round trip for a transaction

## The problem

With warm caches a transaction cost under one message. Once engineers shared pages or followed
references it cost five to eight, and most of the bytes were of no use. The counts of
[the yardstick](37-yardstick.md), on small models:

| For each transaction, at 1af5ea3 | Serial round trips | KB received | KB lacked |
|---|---|---|---|
| `share` | 5.6 | 180 | 1.6 |
| `roam` | 7.6 | 64 | 15 |

A write outdated whole pages, a miss brought whole pages, each read of an update on a shared page took
a trip to lock, and every fetch crossed the core and two more threads.

## What was built (4d42fa7)

Notices name objects and leave the copy tracked. Copies may be parts of pages. An update reads tracked
copies after one exchange. The server follows references. A view's fetch is served by the thread that
read it, over a latched copy table and a mailbox for each session.

These landed as one commit, because each changes the same two messages and the same cache entry. So
**they were not timed one by one.** The workers came first and alone ([40](40-workers-that-finish-what-they-read.md)).

| For each transaction | Serial round trips | KB received |
|---|---|---|
| `share`, 200 clients | 1.25 | 3.9 |
| `roam`, 200 clients | 1.6 | 27 |

## Choices

Only the first of each pair was built. The reasons are arithmetic or argument, not measurement.

**Each message speaks of one state.** The mailbox loads the visible commit under its own latch, and
hands over the notices and acknowledgements up to it and none later. The model in the design lets
notices run ahead of the state. Holding them back costs one comparison, and makes every argument about
the client's cache an argument about one number.

**Acknowledgements are a list.** With one reply to a message, two commits of one session that become
visible together need two messages at two states, and a snapshot posted between them fits neither.

**Reads are checked against the session's own unseen notices,** as in Thor, not against a history of
recent changes. That history held 32K entries and answered "everything changed" once it had forgotten.
The notices are exact, and are already under a latch that only this session wants.

**An update's fetch still locks what it names.** It is the same trip, and it keeps two writers of one
object from both running to their commits.

**An update makes a first exchange; `eager` was not built.** It would save an edit in a shared area one
of its two trips. But an update could then throw `NotFound` for an object that a colleague had
committed before it began, so every exception would need an exchange to confirm it.

**The publisher posts notices; `pull` was not built.** A session that made its own would look at every
commit since its last message, about 1,200 pages at peak, and that grows with the square of the load.
Posting is cheap only if few clients track the pages that everyone writes: see [51](51-what-a-copy-is-worth.md).

**The copy table tracks pages, not objects.** A mask of objects for each copy would spare about four
notices in five in `share`. But it needs an entry for each page where there is one for 64, and
260 million copies do not fit that.

## What went wrong

- **Splits began to abort inserters.** `Trees.TakeAscendingKeysFromManyClientsWithoutAborts` had one
  rerun in 3,200: an insert read a leaf's header from its cache, and a split gives way only to a lock.
  A tree's nodes are now locked before they are read.
- **News stopped riding on replies.** The first version sent watchers their news only on a timer, which
  kept the stated bound. But a program that saves and then polls expects its own change. A session with
  news now has its next message sent through the core.
- **A small commit waited for a whole large one,** once the simulator's timing had shifted. The large
  one's next part was appended before waiting commits were looked at, and filled the queue again.
- **`roam` collapsed at peak,** with 102,220 deadlocks for 67,044 commits. Edits of one area read 12
  assemblies and write 5, so two at once nearly always conflict. Once the server fell behind, clients
  piled up in the most popular area, and each commit there undid most of the others. Locking the lost
  object first does not help, since each rerun loses over another. Updates that have lost twice now
  queue for their neighbourhood (be10187).
