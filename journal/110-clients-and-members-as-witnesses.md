# Clients and members as witnesses

## The problem

A machine's anchor goes back with the machine. What is left then is the clients that still run, and the other members. In 0.4.0 they
knew more than the server used. Four scripts showed that, each in 3 of 3 runs:

| Row | What happened |
|---|---|
| QA7 | A client that had seen a restore got `HistoryDiscarded` from the earlier folder, which went on serving everyone else |
| QA5 | A waiting client's proof was read only once somebody served. `vouch` was accepted, the cluster halted, and the former primary then cut the only copy of the commit |
| QA1 | Two members came back after `force` on the third, and both sides confirmed saves for good |
| QA2 | A restore at a dead member's address served beside the cluster |

Clients also ordered generations with `<`, and generations were clock readings (KA22).

## What was chosen

All of them now call `judge_copy`, or `Lineage::continues` where there is no position. The options below were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the list travel? | In `Members`, and back in `Hello` beside the witness | In the witness. That is copied at every commit, and the list has up to 1,024 entries |
| When is it signed? | Once for each process, and checked only if the verdict is `replaced`. Ed25519 is deterministic and the judge has the private key, so a check is one more signature | For each session. After a failover that is one more signature for each client, on the core's thread |
| How is a quorum's word told from a client's copy of the same list? | The flag is under the signature. Only a server that has proved the TLS key is given that variant | An unsigned flag. Any account could then stop a real restore with the old cluster's list |
| What does a member that does not serve do with a client's list? | It bars `vouch` and foundings, and is dropped once a quorum serves | It stops, as a single server does. One forgotten client of a stray restore would then end the cluster at its next failover, hours later |
| Does a position need an account there? | No. An old disk may lack the account too, and no client can make a position up | |
| How does the earlier of two quorums learn that it is listed? | From the answer to its own challenge. Only it dials the other, since only it lists that address | A challenge in return. That would hand an account's secret to any caller with a backup and a read-only account |

## Not missing a proof

A client is between two attempts for up to 1 s, and may reach only the member whose log does not matter.

- A member keeps the furthest witness of each epoch for as long as it runs, and reports one that its log fails. The others take that as their own.
- It takes no vouch in its first 2 s. The command repeats, so an operator sees nothing of it.
- An unaided founding does not wait, since that would add over a second to every cold start. The new primary waits 0.95 s for old leases anyway, and halts before it serves if a client has called by then.

A client whose packets are dropped calls less often than that. If it is late, the cluster halts when it arrives. A member that returns after that keeps its log, so `force` on it loses nothing.

## Wrong guesses

- `Search::is_premature` looked as if it only served trials. It stays: a stray restore at a member's address answers for about a second before the primary stops it, and a client that followed it would then pass over the cluster for good.
- `StrayClients` is about primaries that clients cannot reach, and has nothing to do with copies.
- Whether a primary is a quorum was first going to be its lease at the time of judging. The lease can lapse between letting a Hello in and judging it, and a stray restore's client would then stop a sound cluster. So it is whether the lease needed a standby.
- `left_histories_` stays in the client. `adopt --current` can bring back a history that a connection has left, under a generation that lists the client's.
- Only the service was going to judge a client that calls after a founding. It takes waiting clients in any order, so others could be served old data first. The member now halts before it opens.

## What the tests showed

The four scripts held before machines kept anchors. Then 3,600 fresh seeds passed, 900 in each mode, with new endings for restores, a vouch for an old disk, and `force`.
With the 2 s wait, the halt before opening and F21 taken out together, each one's script failed, and so did 8 of 40 cluster seeds.

## What it costs

- A Hello may be 9 KB instead of 1 KB, so 4,096 strangers can hold 36 MB.
- A client of a single server now remembers its generation. After two restores from one backup on different machines, it passes over the second until it connects anew, or `adopt --replaces` names the first.
- The primary's challenge uses an account at random, so it stops only a server that has one of the cluster's present accounts. The status names the server either way.

`tests/failover_model` is unchanged. It has no clients and a truthful operator, and these rules only take steps away, and only where a durable record is missing.
