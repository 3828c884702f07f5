# The cluster on real processes and machines

**Problem.** The member's state machine had run only in the simulator. An administrator needs three
bare machines to become a cluster in a few commands, with no second system to learn, and with a
register that nobody else can write. Unless it says otherwise, a rejected option was not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who runs etcd | `strake serve`, as a child that ends with it. On one machine `cluster start` does, so that a server's folder can be deleted by itself | Debian's service, which needs certificates, timeouts and a list of peers by hand on each machine, and again after each replacement |
| Certificates | Each member makes its own at each start, under an authority that follows from the database's key and the cluster's id | An authority's key to hand out, keep and renew |
| How a machine joins | With an administrator's URL, which can already fetch the keys in a backup | A file to copy |
| How etcd grows | A learner, promoted once it has caught up | A voter at once: a join that met a firewall would take the quorum from a cluster of one |
| A replacement's name | Always new | The old one. A machine that was only cut off could return, and two would answer for one disk |
| Asking etcd | All members at once, every 50 ms, with Boost.Beast, which the metrics already use | In turn, which costs a retry for each dead one |
| Commands | On the members' port | On the clients', where a standby has no session to offer just when the status is wanted |
| The member's threads | One, with the links; the log's writer hands it each group | A mutex, and sending from the writer. With clients on the primary's own machine an edit took 4.6 ms, of which the link's round trip was 2.3 and a force 0.6, so there was little to win |
| A client at a member that does not lead | Sent on if a primary was heard within 120 ms, and otherwise kept waiting | Refused, which would put 2,000 handshakes after the wait for old leases instead of inside it |
| One archive for all | Whoever has its lock writes. The others keep the log that it lacks | Only the primary, whose successor would have had to learn how far it had got |

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| Three of the first ten tests under ThreadSanitizer, on two busy cores | Each retry to etcd began a handshake, faster than they finished, so a member read no register for a minute | One handshake at a time to each member. All 24 then passed |
| The same | A member whose etcd could not run was reported as healthy | It is a problem, and the status gathers each member's own |
| A test | A member that had been replaced said that all the others were silent | It says that it was removed |
| Reading | `cluster start`, just after a kill, believed the survivors that all was well | It waits to hear from all three |
| A test that failed once | All three crashed just after the third's etcd got its vote, and two returned. etcd writes down that an entry is committed only with the next one, so both took the third for a learner and waited for the first. Plain etcd did the same 3 times of 3. Our duplicate requests had usually hidden it | A vote counts only after a write through that member |
| Reading, after that | A server that was killed as it started etcd could leave it running, on its ports. A hung etcd was neither reported nor replaced, and a member that waited logged nothing | etcd starts only if its parent lives. One that takes no part for 5 s while the others work joins afresh |

## Wrong guesses

- At peak the cluster fell seconds behind, where a single server had kept up, and copies ran at 50 to
  250 MB/s. Congestion control and the disks were suspected. A plain TCP transfer showed that one
  machine's link carried 60 MiB/s. The peak writes about 75 MB/s of log, and sends it twice.
- A switchover with 2,000 clients spends 125 to 165 ms waiting for their goodbyes. Closing their
  sessions afterwards instead of meanwhile gave 126 to 159, and was dropped. The clients, 250 to a
  process and each beginning a handshake, are the next suspect.
- The recording clients were first used to time the gaps. They contend so hard that they pause for
  0.5 s with no fault at all, so the benchmark now reports the gap itself.
- The checker was first told that the clocks agreed within 50 ms, and reported six watches that had
  missed a commit. Commits with neighbouring numbers give the clocks' real offsets, which had drifted to
  109 ms. With 80 ms allowed it still reports some, and with 100 ms none.

## Left open

- Three times a member was sent a whole copy that it should not have needed: twice on its return from
  a power cut, of about twenty, and once straight after a copy of 56 s. Those disks had 7.8 GB for 3 GB of
  pages, and a store that is short of room keeps no log for others. That is only a suspect: 24 kills of
  the primary on one large disk caused no copy, but a kill is no power cut. Nothing was lost. But the
  faults went on, each power cut began the copy again, and so two long runs spent most of their faults on
  a member that was already out. That left 22 failovers, not 50. [The causes](55-catching-up-beside-the-log.md)
  were found later.
- An edit's median is 4 to 9 ms above a single server's, where the round trip between servers is 2.5.
  How much of that is the tunnels, which carry the log beside the clients' traffic, is not known.
- A backup cannot come from a standby.
