# Q5: a large commit escaped the backlog, and log was kept for one that had given up

**Found by** reading, and then reproduced by an independent test of the core, both by models. The row's third part
has [a file of its own](Q5-blocked-fetches.md).

**How it showed.** With 171 MiB unfolded, the cleaner's lag was reported as 87, and a second large commit did not
wait. After a client was killed while its 120 MiB commit waited for the log to grow, the log stayed at 144 MiB.

**Cause.** A group that held only leading parts had no changes yet, so an empty backlog passed it at once. The size
of the largest commit that had waited was forgotten only when one as large got through.

**Fix.** Leading parts join the backlog with their commit, and count against other large commits until then. A small
commit passes a backlog that only large ones have overfilled. A waiting commit's size is forgotten within four
seconds of its last try, and the log's unwritten files beyond what is wanted are then removed.

**Tests.** `StoreBacklog.Q5LeadingPartsCountUntilTheirCommitIsFolded` and
`StoreFullDisk.Q5NoLogIsKeptForACommitThatHasGivenUp`. The second failed until the log could be shortened; the first
fails without either half of its fix. Both cases of the first script hold, with `strake adopt` added where it moves a folder.

**What failed on the way.** Forgetting after a number of the cleaner's steps let a busy cleaner forget between two
tries of one commit, which then waited for ever in the simulator.

**Cost.** Small commits may take the backlog an eighth of its limit further.
