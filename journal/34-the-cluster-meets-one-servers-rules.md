# The cluster meets one server's rules

**Problem.** The cluster of 02f84ef was built on a store that had no ownership marks, no forced end mark, no gate for the
archive and no accounts in its log. Release 0.2 has the first three, and each assumes that a log is never cut, and that a server
which lacks a commit is broken. For a standby both are routine. This is the design that joins them. It was written before the code, from
reading e4c39d0, and only the handshakes were measured. Entries [57](57-a-store-that-follows.md) and [60](60-hosting-a-member.md) say where the code departs from it. [Entry 33](33-old-disks-and-the-register.md) has the rules F15 to F18 and
the word *founding*. S is the in-sync set.

One idea runs through it. **Where one server refuses to start, a member records a doubt about its disk, and catches up.** A set
of one behaves as one server does.

## The member's file

`DIR/member` is a `SlotFile`, so rewriting it takes no room. It holds the cluster's id, this member's name, the members and their
addresses, the founding's number and the stage of entry 33, and `doubt`: the reason, if any, why this disk is known to be bad.

| Sets `doubt` | In place of |
|---|---|
| `require_original` finds a copy | Exit 22 |
| The log ends before its mark or the root's address, or the store does not open | Exit 12 |
| The folder is empty, and takes the place of a member | |

It is forced before any mark or log is changed, and cleared when the member becomes trusted (F5). Giving up a store for a copy
does not set it. A member in doubt accepts a founding like any other, with the log that it can read. But **`vouch` refuses it, and
a founding that has two in doubt does not go ahead**: the status names `force`. The model allows one bad disk at a time, so neither refusal
adds a stall to those that it found.

## Marks and `adopt`

| Case | A member |
|---|---|
| Its folder is a copy | Sets `doubt`, calls `mark_parts`, and catches up. Nobody need run `adopt` |
| It shares a part with another folder (`require_unshared`) | Exits with 22, as now. Catching up would overwrite the other's files |
| A copy is started beside the original | Counts for nothing. Members believe a name only on a connection that they made to its recorded address. The copy exits with 22, and names `cluster replace` |
| It receives a store | Is sent the root, journal, receipts, pages and log, lodged files included, but no marks, ballast or `member`. It keeps the sender's salt, which seeds the groups' checksums. It makes its own marks last, as `Store::adopt` does |
| `adopt --current` | Clears a doubt that came from a copy, so that a moved disk can be vouched for. It grants no trust |
| `adopt --new-history` | Removes `member` first, and gives a single server. `cluster force` is this, and then `cluster init` |

## The log's end

One server forces a group, and then renames the mark of `state`, so that a lost end cannot pass for a torn one (W6, W11, D2). A
member's lost end is just an old disk. The member is untrusted after its start, and either follows a primary or has its log compared
in a founding. So the others are the witnesses, and a commit waits for one round of forces.

That is not enough when S is two. One dies, the other's last group rots, and an operator vouches in good faith: a commit would go
in silence, where one server would refuse.

| S has | The mark of `state` | Rounds |
|---|---|---|
| Three | Follows the *durable* point, once a second, off the commit's path | One |
| Two or one | Passes each group before that member acknowledges it, as now. The primary says so in each `Append`. F8's wait for the whole log includes the mark | Two |

So a silent loss needs all three copies of a group to be gone. If any two of three were durable, a group could have just two holders
at any time, and either the second round or this gap would be permanent. That counts against any two.

- The root's address and the marks of `log` and `pages` never pass the durable point. `Store::close` and `recover` now move them to the forced end, and must not.
- **To cut a tail,** a standby first lowers the mark of `state` to the cut, durably. It never cuts below its recorded durable point: see the witness, below.
- **Recovery** applies groups up to the durable point, which is the highest that the root or any whole group's header names. It keeps the rest as bytes, until a primary
  confirms or cuts them, or its own opening record is durable.
- A standby forces several groups at once, and leaves cut groups on disk. So past its mark, a later valid header proves nothing, and a chain
  value that does not follow is only the end. But a later header whose *durable address* is past the break sets `doubt`. This replaces 02f84ef's loose end.
- Whatever makes a single server of a member zeroes the log past its end, since step 3 of recovery applies again.

Rejected: a mark after every group, which costs every commit a second round; and no mark at all, which loses the case of two and D2's second name.

## The archive's gate

The gate keeps its rule: either the archive has every commit that was let through, or a problem is reported. Only the serving
primary writes, and all members name one folder. 02f84ef passed a lock among them, which a hung mount or a cut-off member kept for ever.

1. **Each reign writes its own files,** and its own `.end`, named by founding and term. There is no lock, and a deposed primary can add only to files of its own.
2. A reign begins its first file once its opening record is durable (F7). The file starts at the archive's last known end, and runs through that record.
3. **A reader starts from the highest term, and follows chain values back.** Groups of an earlier term that are not on that chain are void. Nothing is rewritten to void them.
4. The archive forces each group beside the members, and `let_through` waits for that, for 0.8 s at most. `.end` follows the durable point once a second.
5. A successor's gate starts in doubt. It answers nothing, "aborted" least of all, until step 2 is forced or it has reported "is behind". That wait
   runs inside F12's, and ends with it. `longest_start`, which is 3 s, does not apply.
6. Heartbeats carry the address in `.end`. Every member keeps log from there, up to `archive-limit`, so that a successor can fill or mend the archive. The
   newest backup's commit becomes a log record, since `archive-state` is one member's.
7. The archiver gets groups through a queue, and holds no `Store&`. One that hangs is left behind when the reign ends. A process has one at most, and reports "is stuck" while it lasts.

An archive that is ahead of a *standby* means nothing. A *founder* reads the `.end` files before it opens, for 0.8 s at most. If they have a durable commit
of its history that it lacks, it does not open, and names `restore` and `force`.

A restore takes whole groups past `.end` unless they are void. Such a group was never answered "aborted" while the archive was healthy, by step 5.
**What is weaker than one server's:** if all three disks are lost, *and* the archive's last second is damaged, the restore ends early and cannot tell.

## A standby whose disk is full

A standby cannot refuse a commit. If one that S needs has no room for a group, that group is already in the primary's log, and the erases
that would free room wait behind it. So the primary must refuse first.

1. Each acknowledgement says how much more log, pages and state the standby can take after that address, for each `Effect`. It counts only room inside its
   own files, as `Space` does, so no other program can take it.
2. The primary subtracts the `Demand` of all that it has admitted since. It admits a commit that fits on itself **and on one standby of S**. Otherwise the
   answer is `later` or `StorageFull`, as that standby's `Space::check` would give, with its name. Erases and revocations go on in the reserves.
3. A standby calls `Space::check` and `admit` for each group. If that says full, it reports so, and the primary drops it at once, with no timeout. By step 2 the other has the room.
4. It cannot skip to the erases, so it stays out until it has room for the log that it missed. It is readmitted only with a second's worth of log to spare.
   If that log has gone, it takes a copy, but gives up its store only if the copy will fit.
5. A full primary hands over only if both others have twice its room. A commit that is too large for every disk then causes no failover.

`begin_epoch` falls back on a checkpoint when the log is full. A member cannot, since an opening record has to reach the others. It
uses the reserve for restarts, and one that has none left does not stand. etcd's folder took 123 MB, and by F18 need not outlast its process. So it
goes in the runtime directory, in memory, where neither a full nor a frozen disk stops a vote. `--memory` must allow for it.

## A client's witness

Now `Core::State::refusal` halts the server for good if a `Hello` shows a commit that it lacks. In a cluster:

| The member | Does |
|---|---|
| Is not serving | Judges nothing. It sends the client to the primary, or holds it if there is none |
| Serves, but its lease has lapsed | Holds the `Hello`. It may have been deposed, and then the client is rightly ahead |
| Serves, and its lease was good **after the `Hello` arrived** | Judges as now. No successor can have served before that, so a commit that it lacks is lost |

`Notary` needs no change. It signs only visible commits, which are durable, and all members have the same key and the same epochs.

A loss means a false `vouch`, or two bad disks. To halt the primary alone would hand over to a standby with the same log. So it stops
serving, and logs a record with the reason. A log that has that record is served by nobody, until `force` or a restore. The same happens when a returning member
reports a durable point that is not on the primary's log. That member keeps its store, and the status says to `force` *it*.

`Welcome` and the URL gain the cluster's id, and `Welcome` the members' addresses. A client that has the id passes over a server that lacks it, such as
a folder from before `cluster init`. It takes a new id only with a new history, or with a signed statement that the cluster was dissolved.

## Accounts

A change is a log record, so it is replicated, cut and archived as a commit is, and takes effect when durable.

- `strake user` on any running member goes through that member to the primary. Access to the folder still authorises it. It succeeds only once the record is
  durable. With no primary it fails, and if the answer is lost it says to run it again.
- **On a stopped member it refuses.** A record that it logged by itself would be a diverged tail, and be cut. That is how 02f84ef lost a revocation.
- A standby's accounts may lag, so it never answers `Denied`. It sends on, or holds, a `Hello` that it cannot verify, under the limits for strangers.
- Each `Hello` that was held is verified again when the member begins to serve. `Door::admit` now clears the secret at once, so it must keep its hash.
- `keys.json` is in no record. `join` fetches it, as an administrator. The members' certificates follow from it, so `rekey` refuses a member: go back to one server, rekey, and
  join again. A joiner whose log is on the primary's chain keeps its store.

## Handshakes after a failover

`Door` does every handshake on one thread. With `TlsContext`'s settings and no sockets, one took 202, 258 and 274 µs of the server's CPU, in three runs
of 2,000 (OpenSSL 3.0.22, a busy EPYC). So 2,000 take 0.40 to 0.55 s before any system call. Clients begin to look elsewhere 0.35 to 0.55 s
into the silence, and a successor serves at about 0.95 s. One thread has no slack, and 4,000 clients would miss the target of 1.5 s.

| Option | Verdict |
|---|---|
| Session tickets | They save the signature, which `openssl speed` puts at 36 µs, and the certificate, but not the key exchange. They also need a key that the members share |
| A standing connection to every member | Three times the connections and heartbeats, for ever |
| The network threads shake hands | Strangers could then delay sessions, which `Door` exists to prevent |
| **A pool for handshakes, and `Hello`s held** | Chosen |

`Door` keeps the acceptor, the strangers and their deadlines. It posts each call of `Channel::handshake` to an `asio::thread_pool`, and leaves that stranger
alone until the result is back. The pool has as many threads as `CpuPlan::network`, up to four, on those CPUs and at a lower priority. They are idle on a member that
does not serve, which is when the crowd comes. Four should take 0.10 to 0.14 s. Whether OpenSSL 3.0's locks allow that has not been measured.

02f84ef's `Reception` then holds the `Hello`s until a primary is known, and its warning before a switchover stays
([56](unreleased/56-a-successor-that-is-ready.md)). A held client takes a seat, and is no longer a stranger once its account is verified.

## Tests that this design needs

| Part | Script |
|---|---|
| Marks | Copy an old folder over a standby: it catches up unaided. Do so with the primary dead: `vouch` refuses |
| End | With S at two, kill one, and zero the other's last group: `vouch` refuses. With S at three, zero any one's: nothing is lost |
| Archive | Freeze the primary after the archive forced a group that no standby has. Ask its outcome, thaw, and restore: the commit is absent |
| Full | Fill one standby, and then the other. Commits go on, and then get `StorageFull`, while erases work. None hangs |
| Witness | Show a new commit's witness to a lagging standby, and to a thawed former primary. Neither stops |
| Accounts | Revoke during a failover, while that account's `Hello` is held. It is denied |
