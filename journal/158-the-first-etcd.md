# An etcd that never rejoins, and a lease that lapses

## PL3

Of the six seeds in [entry 102](102-release-0.4.0.md), only 95015750 `--cluster --archive` still fails on 0.4.0, so only that was traced.

1. The first member serves alone, and a joiner's voter takes the second seat. etcd now needs both.
2. That etcd stops working before the joiner has read the register. The trace does not show the cause, and the saboteur's crash of a voter fits.
3. A founding of all three needs a cluster that has formed. A founding on an operator's word needs a first member that has counted a joiner, unless only that member is vouched for.
   The simulated operator vouches for all, so nothing is allowed.

The first member went on serving, so nothing was lost, but the cluster could never grow. While that member serves and has counted nobody, it has every commit and nobody else can lead.
So after 10 s without etcd, if it hears a joiner, it now founds one by itself. That pauses commits for about a second. `FirstCopy.IsFollowedUnaidedByANewEtcdIfOneOfTheFirstTwoVotersDies` crashes the voter at that moment.

Once it has counted a joiner, that joiner may be in sync, and the case still needs `vouch` on both.

## `dissolve` under `scripts/shake`

`set_aside_pages.while_that_standby_is_paused` failed 2 of 21 runs ([entry 125](125-the-changed-tests-checked.md)), when `dissolve` said that the primary did not serve.
With one standby paused, a stall of the other lets the lease lapse, and the command looked only once. It then advised a switchover to the member that was
the primary already. So the fault was the product's. The command now waits up to 10 s for the lease, and then says that no standby follows.
My first two fixes still failed 1 of 16 and 2 of 23 shaken runs. Both trusted the best-informed answer, which without a lease may be the standby's, and that may still think that the primary serves. Only the member's own answer counts now, and 36 of 36 pass.
`a_lapsed_lease_is_no_reason_for_a_switchover` holds the last standby to show it.

## Later: what the status says

We had noted that the status gives no advice when etcd dies while the first standby is being added. It does. In the simulator both members then report one vote and no answer,
for which the status names `strake cluster vouch DIR`, and that command vouches for every member that it finds. `LostEtcd.WhileTheFirstStandbyIsAddedTheStatusSaysToVouch` holds it. The whole case has not been run with a real etcd.
