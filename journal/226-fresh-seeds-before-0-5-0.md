# 226. Fresh seeds before 0.5.0

**The aim** was 50,000 fresh seeds in each of the simulator's four modes, on the released source. **It was missed.** The seeds ran at idle priority on a busy machine,
and each round of fixes began the count again. The last row is the only one that ran with all of the fixes.

| Commit | First seed | Plain | `--archive` | `--cluster` | Both | Failed |
|---|---|---|---|---|---|---|
| 69f236e7 | 91000000 | 20,750 | 20,750 | 20,750 | 20,700 | 5 |
| 8b5fd389 | 92000000 | 450 | 450 | 450 | 450 | 0 |
| a8dc37bd, with the simulator of 4536bfd5 | 93000000 | 2,800 | 2,800 | 2,800 | 2,750 | 0 |
| bb1fb74d | 94000000 | 11,800 | 11,750 | 11,750 | 11,750 | 0 |

The modes took batches of 50 seeds in turn. The first run failed once in 17,000 seeds, each time for another cause. So 47,050 clean seeds do not show that no such fault is left.

## The failures

A sixth seed came from another run. These replay at 69f236e7, since later changes move the dice.

| Seed | What it said | At fault | Cause |
|---|---|---|---|
| 91067158, both | A restore met damage | The product | [A late append tore a mended block](bugs/late-append-tore-a-mended-block.md). The archive lost a commit, and the database did not |
| 91029543, cluster | The cluster never became whole | The product | [A member waited for a former founder](bugs/member-waited-for-a-former-founder.md) |
| 8100119, both | A restore met a gap | The product | [A woken primary spoiled the end](bugs/woken-primary-spoiled-the-end.md) |
| 91046871, archive | A check of the archive met a gap | The product | [The torn header of a passed file](bugs/torn-header-of-a-passed-file.md). Reading that code showed a second case |
| 91018540, cluster | A save overwrote another's edit | The workload | See below |
| 91058742, cluster | The trail had a gap | The simulator | See below |

Each fix of the product has a scripted test that failed without it. None added an assertion.

**The overwritten edit** looked like a lost update. A claim was lost in a switchover. A colleague edited the object, and then wrote the old bytes back. In between, the worker
read its draft on a second connection, from a standby. The claim's connection only ever saw the old bytes, so it let the save through, which put the edit back.
[AB2](bugs/AB2-lost-claim-overwrites-an-undo.md) covers what the claim's own connection was sent, and the guide said only that an object that was changed back *may* count as changed.
To do more, each object would need a version of its own. So the guide now says to read drafts on the claim's connection, and the workload does so in plans with undos. No check changed, and other plans still use both connections.

**The trail's gap** was first taken for a full disk, or a fault in copying a store. But an old disk brought its generator of random numbers back with it, so a member drew the id of a volume
that it already had, and never saved the new one. A real disk draws from the system. The simulator now moves an old disk's generator on.

A second reader checked both of these changes, and the one to the simulated folder's appends.

## Left open

A restore still refuses an archive whose newest file has a torn header, follows a passed file, and is longer than a block. That was found by reading, and has no test. It is in the known issues.
