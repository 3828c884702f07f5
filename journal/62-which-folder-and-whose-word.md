# Which folder is current, and whose word counts

[Entry 60](60-hosting-a-member.md) left two holes, and tests that had never met a busy machine. No rejected option was built.

## Ordering folders

A client that has just started knows only its URL. It must pass over an old folder at a member's address, and yet follow a `dissolve`, a `force` or a restore.

| The URL names | Fault |
|---|---|
| The history, as before | A folder from between two clusters has it too (CC15). One of an earlier history looks like a restore |
| The cluster's random id, and each server lists those that it descends from | A backup has no such list, so a restore looks like an earlier history |
| A count of such commands | The same, since a restore counts from nothing |
| **A generation: the time of the last such command, or one more than the folder's own** | A restore on a machine whose clock is before the cluster's start is passed over, until clients have a new URL. That is an error, and never a wrong answer |

A clock that was far *ahead* at an earlier restore would let that folder pass for a later one, if the cluster came from another restore. Clients that have never known a cluster ignore generations.

## A revocation that a member has missed

| Option | Fault |
|---|---|
| Only a primary takes a URL, and all else needs a member's folder | `vouch`, and `replace` on a new machine, are needed just when nobody serves |
| A member that hears another takes it | Neither need have applied the revocation |
| **A second member must accept the account too** | A member that is alone needs its folder named |

An acknowledged revocation is in two logs of three, so any two members have it. After a power cut it may lie past what they know to be durable, so a member with such a record
accepts no URL. An old disk *and* a member that lagged defeat this, as they do `vouch`.

## A busy machine

The first run under `scripts/shake`, nine clusters on three crowded cores, failed most tests before their clusters were whole. Some of that was the product making its own load worse.

| Seen | Cure |
|---|---|
| etcd took 58% of the CPU. Each request was repeated every 50 ms, on a new TLS connection if the last was unanswered | Each unanswered copy puts off the next by 20 ms |
| Primaries handed over to each other as unreachable. A probe was begun again each second, and its handshake runs at a low priority | One that has connected gets 15 s. An independent test, by a model, saw this too |
| From reading: `vouch`, `replace`, `force` and `dissolve` took a member that stalled for 0.5 s to be dead, and `switchover` failed if a third took over | They wait 5 s. `force` outwaits a takeover, and `switchover` asks again |

`shake` was not run again at its default. There it makes one timer in twenty ring over 200 ms late, and that is what a dead member looks like. So the gate runs these tests with nothing
computing behind them. They allow for a failover at any moment, but not for one every second.
