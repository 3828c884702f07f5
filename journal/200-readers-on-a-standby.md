# Readers on a standby

The standbys held every commit and did none of the reading. A backup or a design check ran on the primary, beside the edits.
Two things make that hard to move. An answer must be one that the primary could have given, and a right that is taken away must be gone everywhere once the command returns.

## How a standby knows that it may answer

| Option | Outcome |
|---|---|
| The primary signs a pass for one view, which the client shows to a standby | Rejected on paper. Each view would have two sessions, and every reader in the library would have to choose between them. A pass must also expire, which is the next row's problem |
| The standby holds a lease, and the primary waits for it | Rejected on paper. A revocation, an `ungrant` and a drop each need a new wait, and the last is an ordinary commit. A switchover must get those leases back too. Names and a backup's commit would still take a question |
| The standby asks the primary before each message | Built. It is a lease of no length. The primary keeps no state for it and waits for nobody, and no new clock is trusted |

The price is a round trip between members for each batch of messages. That is little to a scan, which is what standbys are for.

## Which state it shows

My first plan showed the standby's newest state, once that was no older than the primary's. That is wrong. A standby may apply a commit that the primary still
holds back for its archive. A reader would see it, and then not see it on the primary. Worse, its witness would name a commit that the primary has not shown, and halt it.
So the standby pins the state after each group, and shows exactly the one that the answer names. It asks with each heartbeat too, which bounds those pins at 40 ms.

With that, any view on a standby is linearizable. To refuse views of the present would have taken code, so they are allowed. A backup is such a view, and needed almost no change.

## What serves

| Option | Outcome |
|---|---|
| A small service of its own | It would repeat the answers, the rights, the bounds on memory and the sessions' leases |
| The primary's service and core, with a setting | Built. It tracks no copies, calls no page empty and loads no check-outs, since it hears of no commit's pages. The log gives it extents and accounts |
| End that service at each change of accounts | Simpler still, but a long backup would lose its view whenever somebody was given an account |

It starts with the first reader, so a cluster that has none pays nothing. It lasts one term, since the list of epochs may not change under it. A view of a revision
already [outlasts its session](157-a-view-outlasts-a-failover.md), so that costs it nothing.

## Who chooses the member

The client does. The primary welcomes it as usual, and the client passes that over for 2 s. If the primary sent it on instead, a client that cannot reach a standby
would never be served, and the primary would not judge its witness.

The request is for a whole connection, and not for each view. That is one field in each language. The primary refuses such a session all that a standby would, so a program behaves alike on one server.

## What it costs

The aim is that three design checks and a backup add at most a tenth to edit p99. That is not shown. This is `yard` at 0.4 of peak on 5 million objects, beside a backup and three
dumps of a revision that run without rest. Each figure is the median p99 of about five seconds, in ms. The machine was busy with builds, and its noise is larger than a tenth.

| Readers | First round | Second | Third |
|---|---|---|---|
| None | 4.4 | 5.2 | 4.1 |
| On a standby | 3.8 | 5.9 | 5.0 |
| None | 3.9 | 7.2 | 3.8 |
| On the primary | 5.4 | 4.9 | 5.0 |

In another run a dump from a standby went at 190 MB/s, and one from the primary at 225. A reader that asks for one object at a time was not measured.

## Found on the way

- A standby numbers its own sessions, so the keys for transaction ids that it gave would have been those of the primary's sessions. It gives none.
- Seed 406075 showed that the store's list of revisions was still ahead of the state shown: a standby said that one was dropped, and the primary then listed it. Both now list them as of the visible commit.
  One that the store has dropped since gives `Unavailable` meanwhile.
- An upload took the refusal for a lock that its caller held, and said so.

## Tests

`tests/rules/cluster/readers_test.cpp` has rules F22 to F25. In a third of the cluster's seeds each process now has a second connection, which takes half of its views, so the
history checker judges them with the rest. `tests/cluster/readers.py` has the commands and real accounts, and `dump --revision` through a takeover and a switchover.
