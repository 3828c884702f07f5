# Check-outs that last

## The problem

A claim ends after 9 s without the network, belongs to one connection, and cannot cover a block. An
engineer who takes a block home needs the opposite of each, and must be told if it is taken away.

## Where they are kept

| Option | Verdict |
|---|---|
| Objects on a reserved page, as revisions are | Not built. Backups and replication would come free. But the core reads no page, and could not start if that one rotted. A page holds 4 MiB, and every check-out would queue for it |
| One record with all of them, as accounts are | Not built. Each call would log the whole table |
| **A table of entries, changed by numbered records** | Chosen. A call logs an entry for each page that it names. The numbers make replay harmless, so checkpoints, archives and backups may each run ahead |

Revisions stay commits, since a revision *is* a state and the store must pin it in commit order.

## What a call names

Handles would make a tool that restarts take a second check-out, and leave the first for ever. So
`check_in` names objects, and both calls can be repeated. That also settles a lost answer, all but one
case: a check-in that is still on its way in an old session could undo a later check-out. Each change
therefore bears a transaction's sequence, and an unanswered one is fenced by asking for its outcome.

## Telling of a break

"The next save is told" cannot mean once: the refusal may be lost, or go to another tool of the account,
and the stale draft is then saved. The broken check-out stays, and refuses its own account until that
checks in. It refuses `check_out` too, or a tool that calls it at each start would hide the break.
Somebody who has left never checks in, which is why there is `forget`.

Revoking an account keeps its check-outs, because revoking is also how a secret is changed.

## Shares

Other limits take from the greediest when they run out. A check-out must never be taken silently, so an
account may hold only as much as it leaves free.

## Dropping a file

Erasing its objects is refused like any write, but an empty file's drop changes only the catalogue, which
the core cannot read. `drop_file` now says so in a request of its own, at one round trip. A field in
`Commit` would have cost every commit.

## Cost

A write asks twice, as it arrives and as it enters the log. With no check-outs that is one test of an
empty table. With any number it is two lookups for each page: the page and its file. By itself,
with 2,000 in place, a question takes 10 ns, or 32 ns if the page has another account's check-out.

From `strake-bench paths editing`, medians of one run on a machine that was busy. Far is 30 ms away.

| Call | 1 object, near | 20,000, near | 1, far | 20,000, far |
|---|---|---|---|---|
| `check_out` of cached objects | 0.42 ms | 1.5 ms | 33 ms | 34 ms |
| `check_out` of their file | 0.56 ms | 0.35 ms | 64 ms | 64 ms |
| `check_in` | 0.42 ms | 1.7 ms | 32 ms | 33 ms |
| `check_outs` | 0.18 ms | 0.26 ms | 32 ms | 32 ms |

A commit of ten objects, each beside a checked-out one, took 0.513 ms with no check-outs and 0.495 ms
with 2,000. Listing those took 1.5 ms, of which the core spends only a pointer's copy on each.

## Testing

A quarter of the simulator's seeds give each process an account, and a shelf of objects to check out,
break, claim and write. The checker now also refuses any commit within another's claim or check-out.
With the refusal of writes taken out, 7 of 60 seeds fail. With nothing read back at a start, 5 of 120 do.
