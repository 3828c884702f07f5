# 270 A single server requires its archive

## The problem

By default a commit went on without the archive after 0.8 s. If the archive hung, nothing could mark it, so a restore on another machine lacked confirmed commits and exited with 0 (KA6).
[`archive-required`](107-requiring-the-archive.md) prevented that, but could not be the default. It held the log's thread for as long as the archive hung, so revocations and `archive set` hung too (VK39).
A restart or a cluster confirmed the held commits anyway (VK3). And each start refused saves until every file since the backup had been flushed (VH3).

## What to do with a commit that is in the log when the archive fails

It is durable, so it cannot be aborted.

| Option | Verdict |
|---|---|
| Keep it invisible until the archive has it, as 0.5.0 did | Everything behind it in the log waits too, and a primary cannot hand over. A restart makes it visible anyway |
| Make it visible, and hold only the reply | The first plan. But a client applies its own commit to its cache when the reply comes, and notices of later states would overtake that |
| Make it visible after 0.8 s, and end its session | It needs nothing new of any client: a broken connection is already a doubt that `outcome` settles. But at peak, a stall of 1 s would end nearly every session |
| **Hold it for 5 s, then make it visible and end its session** | Chosen. A short stall costs only time, and a long one holds up no operator |

`outcome` is then the only way to confirm such a commit, and it has one rule: no verdict is given while a required archive lacks a visible commit. That needs no record of which commits were confirmed,
so it holds after a restart and on a successor. Refusing the question at once was the other choice, but `update` would then throw `OutcomeUnknown` after 5 s, and not wait out its timeout.

A reader can see such a commit, and a lost disk can still take it away. A restore begins a new history, and nobody was told that it was saved.

## The default

It is on for a single server that has an archive, and off for a cluster, whose standbys have each commit. `archive skip` turns it off for one outage, on a running server too.
The skip ends when the archive has caught up, and not when it is first reached, or a slow archive would end it at once.

## Costs

- A single server with a full, hung or unmounted archive saves nothing until someone acts. An archive that is only slow sets the pace of commits.
- While the archive lacks a commit, `outcome` waits even for transactions that have nothing to do with it.
- Each commit takes two more uncontended locks in the core, and so does each group.

## A wrong turn

The flag was first bound to an `optional<bool>`. The library that parses flags sets such a variable to false when the flag is declared, so the default stayed off. The new tests showed it.
