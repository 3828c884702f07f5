# The administrator's day

A trial as a yard's tools group left these questions with no answer: what is in the database, when the last backup was, when the disk will be full, and whose saves are rerun.
Its nightly exporter also left a revision behind each night. None of the answers may cost an edit anything.

| Question | Built | Instead of | Why |
|---|---|---|---|
| Sizes of files and indexes | The server adds up its table of pages when asked, 1,024 extents to a request | A running sum for each file | A sum would cost every commit a lookup, and a checkpoint a new entry. Most commits read no page, so they do not even know its new size |
| The last backup's age | A small file in the folder of the member that served it | A record in the log | It is only for monitoring. The alert takes the least age among the members, over a window, so neither a failover nor a dead member fires it |
| Free disk | What the store last measured | Measuring for each report | The status must answer while a disk hangs |
| Failures by cause | Counted where messages leave | Counted where failures are made | Those are some sixty places, on several threads. An abort is told twice, as a loss and as an answer, and counts once |
| Who is rerun | A rerun's `Begin` says over which object the last attempt lost | The server's own aborts | A client finds many conflicts by itself, from a notice. A row keeps one object, by Boyer and Moore's majority vote |

## Revisions that expire

| Option | Outcome |
|---|---|
| Each member's store drops the revision by its own clock | Not built. Members would disagree about which names are free, and a clock that was set back could revive a revision whose pages had been freed |
| The next `create_revision` drops those that have expired | Not built. An exporter that stops would leave its last one to grow for good |
| **The primary commits the drop** | Built. It opens a session of its own for one message, so the drop takes the path of an administrator's, and nothing else had to change |

My first plan dropped an expired revision as soon as a server started. But a server on an old disk is harmless only for as long as nobody commits there. A reader that saw its drop would have carried
that commit to the true server, and stopped it. So a server drops nothing until a client has committed in its epoch, or needs the name.

`RevisionInfo` does not show the expiry. Programs that were built against 0.4.0 take a vector of them from the library, so its size is fixed. `strake revision list` shows it.

The trial also asked that read-only accounts may make revisions that expire. They may not: a revision can fill the disk, and so stop saves.
