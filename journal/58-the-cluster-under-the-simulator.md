# The cluster under the simulator

**Problem.** The model of [entry 33](33-old-disks-and-the-register.md) has no clocks, timeouts, rivals or real store. `strake-sim --cluster` runs the real member, store, service and client.

Each founding gets an etcd of its own, with seats and a quorum. A swap may take effect after its sender has died. Besides 02f84ef's faults there are copied folders, rot,
voters that crash alone, alarms, and an operator who vouches truthfully at random times. Half of the seeds used [any two](59-all-in-sync-or-any-two-again.md). Once the faults end, the cluster must become whole
unaided, unless it was not yet formed. The pages of all three must match, and the audit runs after the primary is killed.

| Found by | Fault | Cure |
|---|---|---|
| About one seed in ten | etcd answered reads and took no writes. Only the member that tried a swap knew, so the others never agreed to a founding | A report says that writes fail, and goes on saying so after that member has left |
| 4 of 300 | A growing cluster served alone with a dead etcd, and `vouch` refused because it served | `vouch` refuses only if the register works too |
| 1 of 300 | A good disk was put in doubt for a missing segment. A member overwrites no torn group at its start, so the likely cause is a stale header that reached into files since given up | On a member, a group that passes the writable end is the end |
| 1 of 1,000, with any two | One trusted member won a term each second for ever, with nobody trusted to seal | Two are needed, or a founding |
| Reading | A member that left an etcd and joined it again could take a late answer for a fresh read (F2) | It keeps its term |

None of these lost a commit. One alarm was the tests' own. The referee blamed a primary that began to serve, within its lease, after its successor's *opening record* was visible.

Seven seeds failed since rot in a file of receipts cost old commits their numbers. That was first taken for the tests' fault too, and those files were spared. It was wrong: two other members had the numbers.
With the rot put back, seeds 1348 and 1598 of 800 failed, and both pass now that a damaged block is mended. Members cut their files at different commits, so the one that is asked sorts
the receipts of the asker's range, and sends just that block. A fresh copy was rejected: it takes hours, and the question would have been answered by then.

02f84ef's scripts often cut a member off from the register so that another would win. With a voter in each member that ends etcd's quorum, so they now lose only that member's swaps.
F6's two scripts went with the rule.

After the last cure, 700 fresh seeds passed. Nineteen conditions were then taken out of the member, one at a time, and the scripts noticed 18. The script for a founder with a worse log
passed without its rule, since the better member simply outbid it. It now fails. Those removals are not yet in `tests/rules/removals.toml`.
