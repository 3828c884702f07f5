# Claims that outlast a connection

## The problem

A claim ended with its session, and the guide told the program to notice. Its own example did not,
so after a reset or a restart a save overwrote a colleague's edit with no error. `held()` trusted the
session for 7 s, although the server freed a claim the moment that it saw the connection close.

The simulator missed both. Its worker looked for a foreign write only while `held()` was true, and
its save was an ordinary update, which is serializable whatever draft it came from. It now records
each span for which a process was told that it held a claim, and the draft behind each save. Before
the fix, 13 of seeds 0-399 fail: all with a lost edit, and one with two holders. After it, none does.

## What counts as changed

Only the last of these was built.

| Option | Why not, or why |
|---|---|
| The page's version | A neighbour's edit would lose an hour's work. |
| The server's history of changes | It is in memory, short, and gone at a restart. |
| A version in each object | Every object would pay, in a new format, for what few need. |
| Claims in the log | A claim would cost a force, and must still end within 10 s of silence. |
| Digests made by the server | The core reads no page, and one reply might need 200,000. |
| Digests kept by the client | It needs nothing from the old server, so it will serve a failover too. |

The digest is 128 bits of XXH3 over what the page stores. For a large object that is its stub, which
has a revision. A claim costs one more round trip for every 32 pages. A small object that was changed
and changed back counts as unchanged, which loses nothing.

The holder's own commits update the digests. If one goes unanswered, accepting either value would
miss a colleague who undid it, so the client asks for the outcome first.

A claim is taken again as soon as there is a session, so that it goes on keeping others out. The
exception is a session that an administrator or the memory limit ended: to claim again unasked would
undo that. Uploads' claims are not taken again at all. At first they were, and after a copy of the
folder began a new history, an old upload's lost claim barred a new upload that had the same record id.

## One holder

`held()` is true unasked only within the read lease, and the server keeps a closed session's claims
until that lease ends. A restarted server already outwaited the lease before committing, and now does
before granting a claim. On a link whose round trip exceeds the lease no answer is ever fresh, so
`held()` accepts the second: there it means that the claim was held at some moment of the call.

## An update inside an update

The server decides, because only its lock table knows of file locks and escalation. An update names
those that enclose it on its thread, and fails if it would wait for one. An update on another
connection is another client's, even on the same thread: programs use that to provoke a rerun.

## Slow updates

After two lost conflicts an update reports its longest losing run, and gets twice that, up to 8 s.
Against five increments a second, updates of 1 s and 7 s commit in their third run.

## Forgotten adoptions

The suspicion was right. A transaction that has committed no longer counts as open, but returns its
open page only when it is destroyed. Another could empty the pool's record of adopted ids in between.
The pool now has a generation, and takes nothing back from an earlier one.
