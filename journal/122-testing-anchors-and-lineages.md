# 122. An independent test of anchors and lineages

A model that wrote none of [entry 104](104-the-machine-remembers.md) or [105](105-a-trial-is-another-database.md) tested them on the real programs, for about 25 minutes.
The first question was whether an anchor can get ahead of a rightful folder, and so refuse a good server. It never did.

## Finds

| Find | Seen | Cause | Outcome |
|---|---|---|---|
| A restore with an archive exited with 0, though it lacked commits of a later history that this machine had served without that archive. A revoked account came back too | 6 of 6 | Only the anchors of the archive's holders counted | Fixed in the test of the archive, and all six now exit with 23. So does a later history at another address, as below |
| A volume from before `cluster init` served old data, if the member's address was a host's name, as in the manual | 2 of 2 | The member was anchored under its name, and the single server under its IP address | Fixed. A name overlaps every IP address with its port |
| `cluster start` on an earlier restore replaced a later cluster with no word, where `cluster init` exits with 19 | 2 of 2 | It adopted the folder before it asked the anchor | Fixed. It asks first |
| After root had served another user's folder, that user's server accepted an old volume | 2 of 2 | Root removed the user's anchor, and wrote its own in its home. The package was not affected | Fixed. Root writes where that user's server has written |
| `adopt --new-history` on a full disk exits with 18 after it has changed the history. The folder then exits with 19 until it is adopted again with room | 1 of 1 | The lineage is written second | Left. The other order would give an old snapshot a list that outranks the current folder |

For names, the simpler fix was to anchor such a member under every interface. But members that share a home folder would then
share one anchor, which would be ahead of two of them. So two different names still do not overlap.

The first fix passed over a later history if the machine still had the backup's history at another address, since that could be a second database beside the original.
But it could as well be the database's new home, and the restore then lacked its commits with exit 0. A rehearsal has `--trial`, whose anchors are another database's.
So the exception is gone, and a real restore that took saves counts until a holder of the archive replaces it. The cost is exit 23, with the address, for one that was only meant as a rehearsal.
`Machine.left_archive.for_a_later_history_at_another_address` failed without the change, and its twin checks that a trial still gives 0.

## What held

| Test | Count |
|---|---|
| A single server under load and changes to the accounts, killed at random. Its disk lost what was not flushed, and the anchors' did not | 243 starts, 183 after a power cut. None was refused |
| A cluster on three networks under load: an isolated primary that is killed before or while it rejoins, a lagging standby, switchovers, and all three at once. One run had power cuts, and the other changed accounts | 267 rounds. No anchor objected, and the cluster always became whole unaided |
| `user add`, `rekey`, both adoptions, a move and `restore`, each killed at one of its first writes, flushes or renames, and repeated where the manual says so | 48 runs. Each then served the last value. The later points may have come after the command's end |
| `cluster init`, `force` and `dissolve` of one member, killed likewise | 18 runs, of which 16 were killed. One then asked for `retired` to be removed, and the rest served the last value |
| Folders, backups and archives of 0.2.0, 0.3.0 and 0.4.0, with a rekey before the upgrade, and a second database at the same address | Once each |
| A cluster of 0.4.0: upgraded, dissolved, rekeyed, made again, a disk lost, all folders moved, restored, and forced from an old volume | Once each |
| Root's commands beside the package's user, no home, anchors on a full, read-only or hung disk, a deleted or emptied lineage, each part moved to another disk, `dump` and `load` | Once each |
| 1,100 adoptions, which overflow the list, and then a backup, a restore and a cluster with the first URL | Once |

These runs checked that starts were accepted. The two with random faults did not check each answer.

## Not tried

The real unit under systemd, NFS, a start while the anchors' disk hangs, and kills inside `join` or a `dissolve` of three. The runs with random faults came before the fixes.
