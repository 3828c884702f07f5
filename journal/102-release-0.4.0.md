# The checks before 0.4.0

Three short independent tests, each by a model, ran ed9a451e. Only the fix of [PL1](bugs/PL1-warming-held-up-a-refusal.md) came later.

| Tested | Load | Finds |
|---|---|---|
| The core and the cluster | 19,956 commits, 88 faults, no anomaly | PA1, PA2 |
| The clients, on one server | 5,471 commits, 10 faults; the examples of 0.3.0 | None |
| The operator's tools, and upgrades | About 7,000 commits and 100 faults | PC1-PC3 |

None of these finds has had an attempt at a fix. The causes are from reading.

| Find | Cause |
|---|---|
| PA1 | Only the primary marks an archive as short, through its own mounts |
| PC1 | `mark_as_left` fears one commit past the end, which the old primary's last write can reach. It could use the new primary's newest commit |
| PA2, PC2 | An absent standby counts as unable to read a page. `dissolve` does not fetch what is set aside |
| PC3 | `force` asks nobody if the folder has no list of members |

A test of 0.3.0 for pC5 now gets `ClaimLost`, through a change that the changelog names. One `Misuse` under load on a cluster was not traced.
The fixes of KC5, NE1, OH2, OL4 and ON1, among others that entry 101 lists, have still only been read.

## Seeds

50,000 seeds from 95000000 ran in each of the four modes on ed9a451e, in batches of 250. Twelve batches failed. These are their first failures, and none was traced.

| Label | Shows as | Seeds |
|---|---|---|
| PL2 | A deadlock that nobody will look for | 95023762, 95037493; 95032668 with `--archive`; 95044426 with both |
| PL2 | Clients make no progress after the faults | 95007630 |
| PL3 | The standbys' etcd never joins | 95015931, 95025613, 95035943 with `--cluster`; 95011421, 95015750, 95031203 with both |
| PL4 | A restore fails at a gap | 95014305 with `--archive` |

PL1's fix changes the schedules. 95015931 and 95014305 now pass, which is no sign that their causes are gone.

## Narrow cases

The files in [bugs](bugs) describe what remains of NH9 and OD6 on members, NF3 after a `dissolve` by 0.3.0, MC8 with a kill, and KA14 on a cluster.
OC6 was only reworded, and its promise is back. PL5 is that the fixes of ND6 and OF3 changed stored outcomes with no new format number.

## Not done

`docs/performance.md` has the figures of 9ff28e8a. The older reproduction scripts were not all run again on this release.
