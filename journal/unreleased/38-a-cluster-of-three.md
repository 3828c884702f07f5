# A cluster of three

**Problem.** Losing the server's disk under load lost 148 of 2,939 acknowledged commits, with backup and archive in place. Rules F1-F14 had
been model-checked, but without clocks, clients, copying, sick disks or rival candidates. This is how they became code. Unless it says
otherwise, a rejected option was not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the lease is checked | Once, after a client's message has arrived and before the service sees it | At every reply. A client counts its read lease from when it *sent*, and any state read after the check holds every commit made before the request. So the core needs to know nothing of clusters |
| What a lapse of the lease does | Messages wait | Closing sessions, which turns a 0.3 s stall into 2,000 handshakes |
| How a swap is matched with its answer | It is not. Any later revision settles it, and a random epoch in the value says whose swap won | Request ids, which a lost answer defeats |
| How members are sealed | Every member reports its term and log to every other each 40 ms. A report in the candidate's term is the seal | A message and a timeout of its own |
| How loss is noticed | A standby names a random *stream*, and draws a new one after a start or a gap. Trust is earned within a stream | Events for links that open and close, which would tie safety to the transport |
| Who may stand | A member that another seconds | Anyone who misses the primary. One bad cable would then unseat a good one, again and again |
| A sick primary | Times its own disk, compares with the others, and hands over as in a switchover | Standbys judging it by its commits, which cannot tell sick from idle |

## Copying a store

600 GB takes 50 minutes at 200 MB/s, in which the peak writes 240 GB of log. So pinning one checkpoint for the whole copy would need that
much log, and as much again for page slabs that could not be reused. A logical copy from a snapshot has the same cost in old versions, and
lacks the verdicts.

The copy instead works as a live migration of a virtual machine does. Each slab has a count of writes, and each round sends those that have
changed. Once the rounds stop shrinking, checkpoints pause for a last one. The pause is only a request, which a full disk overrides. What
makes the last round right is a check that no checkpoint has been published by its end.

On one busy machine, over loopback and built with -O1, under `yard` at a fifth of peak: the successor served 0.94 s after the primary was
killed. An empty server then took 0.94 s to copy and recover a folder of 859 MB, and was in sync 0.06 s later. That is one run. A copy whose
rounds never shrink, because the link is slower than the cleaner, has not been measured.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| 9 of the first 1,500 seeds | A standby that had once refused a group said "full" for ever, since only a granted *commit* cleared the mark | A refused group leaves no mark |
| One seed in 5,000 | A copy was killed between making its root and forcing the folder. It opened, counted, and lost its root at the next power cut. The other member's disk was then emptied, and everything was gone | Every start forces the folder |
| One seed in 5,000 | A power cut left a copy's root one block long | It is made under another name |
| One seed in 25,000 | With two in sync, a new primary heard no answer while the old one recovered, and asked to be replaced. The old one obliged as soon as it was open, and so on for ever. A large database would have done this at every such switchover | A primary expects no answer from a member that says it has no store open |
| One seed in 6,000, once recoveries were made slow | A restarted member took up a late offer of the copy that it had begun, and asked for ever for pieces that the sender had let go | The sender then gives that copy up |
| Thinking it through | After a restart of all, a good standby may not know how much of its log is durable, and so ask for log that the primary has dropped. Giving it a copy would wipe the only second holder of a commit | An offer names the primary's durable point, and a member that has it refuses |
| Thinking it through | A commit too large for any member's disk made the primary "full", so each retry caused a failover | A disk is full only beside one with twice the room |
| The script for a slow disk | Fixed windows took 2.6 s to call a disk slow | One run of slow forces, which any quick one ends |

After the last of these cures, 25,000 fresh seeds passed.

The seeds are weak where a rule needs three things to go wrong in order. Sixty seeds notice only about half of the removals in
`tests/rules/cluster_removals.toml`, so the scripts carry the rest.

## Left open

- A failover begins a copy again, since members lay out their slabs differently.
- A standby on a slow *link* stays in sync until it is a second late.
