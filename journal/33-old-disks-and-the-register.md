# Old disks and the register

**Problem.** The [cluster of 02f84ef](unreleased/38-a-cluster-of-three.md) keeps one register in etcd: the epoch, the primary and the
in-sync set, S. Its rules F1 to F14 were model-checked against a register that never errs. But each member's etcd lies on that member's disk, and goes
back with it. Independent tests, by a model, lost acknowledged commits in three ways, and twice left no failover possible. Here they are CC1 to CC3, CC5
and CC7. Four more rules were drafted. This entry checks them before any is built, against the promise P7: the loss of any one machine with its disk
loses nothing, and a member on an old or empty disk catches up before it counts.

| | The draft |
|---|---|
| F15 | After a start, neither a member nor its etcd counts until it has heard both others, and caught up with the newest log and register among them |
| F16 | A set of one serves only on its first start after `cluster init` |
| F17 | A member gives up its store only for a checked copy, and never if it has durable commits that the primary lacks |
| F18 | An etcd whose data is old or gone neither votes nor founds a cluster |

The earlier rules that are cited here and in the next entry:

| | |
|---|---|
| F2 | After each start, a member reads the register before it answers anything, and it refuses earlier epochs |
| F5 | A member starts untrusted. It is *trusted* once it leads, or has forced a primary's whole log |
| F7 | A new primary answers nothing until its opening record is durable, which means forced by all of S |
| F8 | S changes only once each member of the new set has the whole log |
| F12 | A new primary waits out the old one's leases |

## The draft cannot be enforced on etcd

Run with Debian's 3.4.23 on loopback, on two busy cores, with a heartbeat of 25 ms, an election timeout of 250 and pre-vote.

| Trial | Result |
|---|---|
| A and B write while C is down. A returns on an old folder, and C returns | They elect a leader, and a linearizable read gives the **old** value |
| The same, with A's folder empty and `--initial-cluster-state new` | The same |
| The same with an old folder, while B still runs but is paused | The old value, three times of three. Once B read the new one afterwards, while the others kept the old |
| Ask a voter that has no quorum for its status, or for a serializable read | No answer in 1 s |
| An empty voter starts in its old seat, as `existing` | It panics, "tocommit is out of range". With no peer up it exits |
| Found a new cluster from empty folders, to the first write | 0.16 to 0.32 s for three, in three runs; 0.45 s for two, in one |
| Remove a dead voter's seat, add a learner, start it empty, promote it and write through it | 0.14 to 0.21 s in four runs, and 0.50 to 0.86 in five where the first request timed out |
| The same, soon after another's return, with the default `--strict-reconfig-check` | 5.1 s, twice: "unhealthy cluster" |
| A voter with a new token beside one of the old cluster | Neither has a quorum |

So nothing can be learned of a voter before it may vote, short of parsing etcd's files. Nor would that help: an old voter looks just like one that
lags. And to have *heard* the third is no use, since it may pause the next moment.

| Option | Verdict |
|---|---|
| Start the voter on its data after a write that both others have applied | Seems safe for one restart. But after a power cut nobody can go first. Not modelled |
| Let etcd lose swaps, and have the members' own files overrule it | That is a second consensus, beside the first. Not modelled |
| **Never use etcd's data twice** | Chosen. No voter can be old, and it needs only etcd's ordinary calls |

Versions 3.5 and 3.6 were not run. The manual of 3.6 has the same three steps for a learner, and the flags used here. Never reopening a folder should also
avoid what blocks an upgrade from 3.5, where promoted learners stay on disk.

## The rules as mended

**F18. Every start of etcd is a new voter, on an empty folder.** That goes for a crash of etcd alone too.

1. It joins through a quorum of the others: remove its old seat, add a learner, promote it. Pass `--strict-reconfig-check=false`. A member removes no seat but its own, and only when its voter is dead.
2. `--initial-cluster-state new` is passed only in a founding.
3. A member keeps a running voter while the cluster can go on. It gives it up only for a later founding's cluster, for `vouch`, or when it hears from both others that there is no
   quorum that can write, or no trusted member of S.

**F15. When the cluster cannot go on, the members found a new etcd.** That is a *founding*. Epochs are ordered by its number, and then by term.

1. To take part, a member does all that a restart does: it stops leading and following, ends its voter, forgets its trust, and drops any answer that etcd still owes it.
2. The founder proposes a number above its own. A member accepts if the number is above its own too, and its log is no better than the founder's, by last epoch and then length.
   Each forces the number to disk first, and then starts an empty voter with the proposal's random token.
3. **All three must accept.** Two suffice if an operator has run `strake cluster vouch`. That says that neither disk was put back since it last caught up. It holds for those two processes,
   and is never stored. It says nothing about the third, which may be running. One survivor is never enough: that takes `force`, and a new history.
4. **When all have accepted, each confirms** that it is still in this founding.
5. The founder then creates the register, with those members as S, and leads. The others are untrusted until they have its whole log.
6. Members of different histories ignore each other, until `join` empties one.

**F16. A cluster grows in recorded stages.**

1. `cluster init` and `force` act on a running process. No file grants a first start, and a set of one that starts again needs `vouch`.
2. The first member may be vouched for alone only if it has never met another. It records that it has, before it feeds, follows or founds with one.
3. S does not grow while etcd has one seat.
4. A primary records `formed` once a record is durable on two, and members pass that on when they meet. Unless one that accepts has it, a founding needs both `vouch` and the first member.
5. The status says that a machine may be lost only when all three have recorded it.

**F17. A member gives up its store only if it lacks a record that the primary knows to be durable.** Two others have then held all that it has that matters.

Two things follow by argument, since the model has no clock and no addresses. F12's wait for old leases runs from the last confirmation. And the register's key
includes the token, since each new etcd counts revisions from the start, and a late swap could otherwise match.

### Dropped

| Clause | Why |
|---|---|
| F6, by which an untrusted member seals another and leads | A founding does that job. Only a trusted member of S takes over |
| F15's "hear both others" for an ordinary restart | It reads the register (F2), which takes both others' voters, and catches up (F5) |
| A promise to ignore foundings below the one accepted | The model has none. It would make one failed proposal stop two healthy members |
| The first member records a join before it admits it | Needed until F16.2 was added, and then not |
| A member that gives up its store loses its trust | No breach without it, with any two as well |
| F17's "never if it has durable commits that the primary lacks" | That is a breach already. It stays as [an alarm](34-the-cluster-meets-one-servers-rules.md#a-clients-witness), for a false `vouch` |
| F16's "clients remember the members" | Not needed for any disk of a member. It stays for a folder from *before* `cluster init`, which is a single server, and outside the promise |

F17's "checked copy" stays, but the model has no damage to test it with.

## The model

`tests/failover_model` has the protocol as guarded steps, and searches them breadth first. Restarts, old and empty disks, copies, changes of S, pauses and
lost messages are unbounded. Records, takeovers and foundings are bounded. One disk is bad at a time, until it has caught up. An old disk holds any log that was ever
written and is not ahead of its own, with any earlier stage.

Each request to etcd picks two voters, and takes the fresher one's value. A swap may reach only one of them, and the next quorum then keeps or loses it. With
`--lagging-voters` a write also misses the third, which matters only if voters can go back.

Safety is one check: of any two logs that were acknowledged, one extends the other. Opening records count, so this covers "aborted, and then committed".
With `--progress`, one fair schedule must acknowledge a new record from every state, with all up and with each one dead.

| `--start` | `--records` | `--takeovers` | `--foundings` | Also | States, in millions |
|---|---|---|---|---|---|
| `three` | 3 | 1 | 2 | | 65.3 |
| `three` | 4 | 0 | 2 | | 33.7 |
| `three` | 4 | 2 | 0 | | 24.0 |
| `three` | 3 | 1 | 1 | `--progress` | 14.1 |
| `three` | 3 | 1 | 1 | `--progress --two-bad-disks` | 21.8 |
| `three` | 2 | 1 | 1 | `--lagging-voters` | 5.8 |
| `three` | 2 | 1 | 1 | `--without keep_voter`, so etcd may crash alone | 6.4 |
| `init` | 2 | 1 | 1 | `--progress` | 24.0 |
| `init` | 2 | 0 | 2 | | 19.7 |
| `init` | 3 | 0 | 1 | `--omit empty store` | 9.5 |
| `forced` | 2 | 0 | 1 | `--progress` | 4.0 |
| `three` | 3 | 1 | 1 | `--any-two --progress` | 15.4 |
| `three` | 3 | 0 | 2 | `--any-two` | 9.2 |
| `init` | 2 | 1 | 1 | `--any-two --progress` | 26.0 |

None has a breach. States that differ only in names count once, and are kept as 64-bit hashes. A search takes one core, at about 150,000 states a second.

### Without each rule

Each is a test, beside the same search with the rule. A is the first primary.

| `--without` | Rule | Shortest breach |
|---|---|---|
| `discard_voter` (CC1) | F18 | A drops C, and commits with B. A returns on an old disk, whose voter has C in S. Through that voter and its own, C takes over |
| `new_seat` (CC5) | F18.1 | The same, where A's voter is empty but keeps its seat |
| `never_found_alone` (CC7) | F18.2 | A's etcd becomes a cluster of one. C is dropped in one register, and takes over in the other |
| `keep_voter` (CC5) | F18.3 | A gives up its voter for no cause, and B dies. It is a stall, and never a loss |
| `all_accept` (CC1) | F15.3 | A drops B, and commits with C. A returns on an old disk, and founds with B |
| The same, with `--two-bad-disks` (CC3) | F15.3 | All three have a commit. A and B go back, and found without C |
| `best_log` | F15.2 | B, which was dropped, founds with A, and A cuts its log |
| `force_number` | F15.2 | B founds with A, restarts, and founds with C under the same number. It then follows both |
| `confirm` | F15.4 | B accepts A's proposal, and A pauses. B and C are vouched for, and found. C goes back, and accepts A's, which now has all three |
| `vouch_for_two` | F15.3 | A and B are each vouched for alone, truthfully |
| `vouch_in_memory` | F15.3 | A is vouched for, and then goes back to a disk that has the operator's word on it |
| `own_history` | F15.6 | After `force`, a member of the discarded history has the better log, and founds |
| `alone_waits` (CC2) | F16.1 | A returns on its folder from when it was alone, and serves |
| `init_in_memory` | F16.1 | A returns on its folder from between `cluster init` and the first start |
| `share_stage` | F16.2 | A goes back to when it was alone, catches up from B, and is truthfully vouched for alone |
| `seat_first` | F16.3 | B and C are vouched for and found, while A's etcd of one runs on. B reads that register, and follows A |
| `formed` | F16.4 | B and C have joined, but hold nothing. A's disk is emptied, and all three found |
| `copy_if_behind` | F17 | B and C give up their stores, and A's disk is emptied |
| `read_register` | F2 | C deposes A, restarts, and acknowledges to A |
| `trust` | F5 | A takes over on an empty disk |

### The stalls that are excused

Once all three are `formed`, service resumes unaided from every state in which all three run, after a power cut and with a bad disk too. It also does if one
dies while the others have *recovered*: each has caught up since its start, and has a voter in the newest etcd. The rest:

| State | The status names |
|---|---|
| One is dead, and a survivor or its etcd started again and had not recovered. A power cut that kills one machine is such a case | `vouch` |
| The same, and a survivor's disk is old or empty. The status can know that only [sometimes](34-the-cluster-meets-one-servers-rules.md#the-members-file) | The third's return, or `force` |
| The cluster is still growing, and a start or a death stops it | `vouch` if F16 allows, and otherwise `force` |

`force` needs nothing from etcd or the others, so it cannot reach the dead end that 02f84ef's did.

**Any two** has the same verdicts and the same excuses. Its takeover seals all but one of S, and those must be trusted. 02f84ef
[rejected it](unreleased/39-all-in-sync-or-any-two.md) for two stalls, and both now need `vouch` under either scheme. What is left for all in sync is that one trusted member
suffices while the other catches up, and [a third witness of the log's end](34-the-cluster-meets-one-servers-rules.md#the-logs-end).

## Wrong guesses

- A founding was first one round of reports. Working through old disks by hand gave the second round, and the search agrees that it is needed.
- The first rules passed 16 million states from a cluster of three, and then lost a commit from `cluster init`, after 8.9 million. Two members that end their
  voters always end a quorum of two, but not an etcd of one. Hence F16.3.
- The stage was first raised only by the primary. The check of progress found a founder that had gone back to `alone`, and led three. Hence F16.2 and the passing on of `formed`.
- The promise was first made once two had recorded `formed`. One of them went back, and caught up from the third, and the other died. Hence F16.5.
- Two bad disks were thought harmless if the third had every commit. But two that were vouched for can both forget their founding, and its number is then used
  twice. So the third must also have a record of the last founding.

## Left out

`cluster/foundings` is the code, and [entry 58](58-the-cluster-under-the-simulator.md) has what the simulator added to this search.

- Leases, clocks and switchover, which the search for F1 to F14 had. Here a primary also forces each record as it appends it, and F8's wait is one step.
- Raft's own steps, and the three of a rejoin. The model trusts etcd whenever no voter goes back.
- Timeouts, and rivals. Two founders could outbid each other for ever, so the best log should go first, and the others wait in turn.
- Replacing a member under a new name, a list of members that has gone back, two processes under one name, and the way back to one server.
- `force` is a first state, not a step: one member is alone, and the others hold the discarded history.
- A disk whose parts go back to different times. A false `vouch`. Two bad disks, but for that case. A virtual machine that is restored with its memory.
