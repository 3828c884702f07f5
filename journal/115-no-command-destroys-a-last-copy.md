# 115. No command destroys a last copy

**The problem.** `lost --erase` sets a damaged page aside, in case it reads again. `lost --give-up` destroyed it, after checking that it could not be read *now*.
That check had been mended three times: a trial of putting it back, eight reads, and asking the other members. It still lost a page whose disk recovered later (KA19), or whose
only sound copy was on a member that was paused or rebooting (PA2, PC2). No check at one moment can show that a disk will not recover.

**`--give-up` is gone.** That costs 8 KB for each page that never reads again, and the sound chunks of its large objects. The order that it logged stays, since `--put-back`
logs the same once nothing is left aside, and so earlier logs replay.

The plan assumed that a backup and a restore free that room. They did not: the chunks are ordinary pages, and only a run with something set aside looked for unlisted ones.
`--put-back` now always does.

## The other commands

| Command | What it could destroy | Now |
|---|---|---|
| `dissolve` | It said that the other folders could be emptied, having mended only the pages in use | It mends those that are set aside too |
| A member's copy | It replaced the receiver's files, with the same omission. This was found by reading, and then shown on 0.4.0 | The same check mends them first, from the receiver too |
| `replace` | Nothing: it takes only an empty folder. But the operator empties one | `strake lost` leaves a copy on the primary, and the manual says to run it first |
| `lost --erase` | Only check-outs, when both their copies are damaged and no save can succeed | It [sets their page aside](bugs/erase-destroyed-the-page-of-check-outs.md) |
| `force --anyway` | The end of a damaged log | It [keeps those files](bugs/force-destroyed-the-end-of-a-damaged-log.md). It now asks the members even if the folder has lost their list (PC3) |

## Refuse, or mend

| Option | Result |
|---|---|
| `dissolve` refuses if a member can read a page that the primary cannot | Not built. Pages stay listed until all are back, so two members that each read a different one would bar `dissolve` for good. It does nothing for copies |
| It refuses if a trial of `--put-back` would return anything | Not built. It needs an administrator's account, and counts a silent member as unable |
| Members sweep for such pages twice a second, as for damaged ones | Not built. A page can stay aside for ever, and each sweep would read bad sectors on three disks |
| **Store the copy that another member gives, and ask for each before a copy or `dissolve`** | About 80 lines |

A member used to pass such a copy to its reader and forget it. It now writes it to the page file, forces that, and points the list at it. The force is needed because a checkpoint
takes that list after its own force.

A page counts as lost only once *every* other member has said so. Otherwise `dissolve` refuses. A copy goes ahead, since a cluster may be waiting for it, and the member that is out keeps its files.

**What is left.** If a page is unreadable on every member when a folder is replaced or emptied, that disk's later recovery no longer helps. A copy also goes ahead if its receiver stops answering for 2 s during the check.

## Tests

`Cluster.set_aside_pages.*` has a standby that alone can read the page, and is paused, rebooted, sent a copy, emptied or dissolved. Each of the five fails on 0.4.0.
