# KA8: `vouch` and `force` went against the evidence (partly open)

**Found by** an independent test of a cluster's operations, and NA8, NA9 and NC7 by later ones, all by models.

**How it showed.** One standby lagged, the primary died, and the other standby returned on a snapshot. The status named `vouch`, which lost a confirmed commit.

**Cause.** Both commands looked at little besides the members' own doubts.

| Evidence | Now |
|---|---|
| The archive has a confirmed change that the best running log lacks | `vouch` is refused, and the status names a restore. `force` needs `--anyway` |
| A running member has heard this one report more durable log than it now has | It doubts its disk |
| A start gave up the end of the log, and only `member` still says so (NA8) | `verify` fails, and `force` needs `--anyway` |
| A member answers in another version of the protocol (NC7) | `force` is refused |

etcd adds nothing: its data is in memory and has no place in the log. `force --anyway` also failed halfway on a damaged log, and left a folder that did not open (NA9).
It now first cuts the log where a start would.

**Tests.** `BestCopy.KA8*`, `Cluster.vouching.the_archive_speaks*` and `Cluster.rotten_log.*`. NC7 needs an earlier release, and was checked by hand with 0.3.0.

**Cost.** While nobody serves, each member reads the archive's end twice a second, and `vouch` waits up to 5 s for each first look. Two members whose disks
both go back beside a running third now need `force`.

**What cannot be fixed.** Let c stop at time t, and b be put back to its disk of t. Then b and c hold byte for byte what they would had all three lost power at t,
where `vouch` is right. With no archive, only the lost member and clients differ. `Known.KA8*` stays.

**Later.** A model's test of this fix gave `vouch` during recovery, before the archive could be asked (NE8). Such a word now waits for the verdict.
`cluster init` ignored an archive that it could not read, though a member never waits for one, and now refuses. Both have tests in `Cluster.vouching`.
