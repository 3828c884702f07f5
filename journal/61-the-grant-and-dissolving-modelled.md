# The grant and dissolving, modelled

**Problem.** Two parts of [the cluster's outside](60-hosting-a-member.md) rested on arguments: the grant in shared memory that lets a lone member start without `vouch`, and
`strake cluster dissolve`. Both were added to the model of [entry 33](33-old-disks-and-the-register.md). **Both arguments were wrong.** Each row below is a test, beside the same search with the rule.

## Dissolving

The argument was that any commit which the primary lacks was made in a later term, and that two members knew that term. The command stopped the standbys and then the primary, and asked each whether it knew a later one.

| `--without` | Shortest loss, where A is to go on alone | F19 |
|---|---|---|
| `same_epoch` | B takes over with C, and restarts. It then knows no term at all, which is not a later one. No disk is bad | Each must be in the very term that A served |
| `survivor_first` | B retires, and comes back on an old disk. C takes over through A's voter, and commits with B | A standby's word counts only once A has stopped |
| `survivor_stays_down` | A stops, and a supervisor starts it again. Then the same | A retires too |

With A stopped first, two healthy standbys would take over, and the command would fail by chance. So one standby stops before A, and the other is the witness.

The first search with all three rules still lost a record: A's disk went back *while the command ran on it*. A command does not outlive its folder, so the model now ends it there.

## The grant

| `--without` | Shortest loss | Cure |
|---|---|---|
| `grant_names_log` | A logs a record, stops cleanly, and starts on the disk from before that record | The grant named only the newest commit, so a revocation could be lost. It now names the accounts' revision too |
| `grant_once` | A start does not use the grant up, and the folder from before that start comes back | See below |

A start in another machine or container cannot see the grant. If an operator vouches there, and the first folder is later started in its old place, that serves beside the cluster. No rule on one machine can prevent it.
The grant now lapses after ten minutes, which narrows that case and does not close it. Removing the grant would close it, at the price of a `vouch` after every `init` and every restart of a lone member.

## Searches

| Arguments | States, in millions |
|---|---|
| `--dissolve --records 3 --takeovers 2 --foundings 0` | 14.7 |
| `--dissolve --records 2` | 7.1 |
| `--start init --records 2 --takeovers 0 --foundings 2` | 19.8 |
| `--start init --records 3 --takeovers 0 --omit empty store` | 9.5 |
| `--start init --dissolve --records 2 --omit store only` | 13.4 |
| `--start forced --takeovers 0 --progress` | 4.0 |

None has a breach. Progress is not searched with `--dissolve`. The model's grant names the whole log, while the code's passes over opening records and grants of ids.
