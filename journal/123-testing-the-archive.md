# An independent test of the archive's identity

A model that wrote none of 0.5.0 tried to break the archive on the real programs. After each story it restored, once with the
machine's anchors and once with none, and compared the result with what clients had been told.

## What was tried

| Stories | About |
|---|---|
| 44 | Single servers: `archive set`, `stop` and `skip`; archives that were moved, copied, unmounted, read-only, full or hung; three restores; trials; two databases in one archive |
| 18 | Clusters: the same commands with a member down or the primary killed, also under load; cold starts; `force`, `dissolve`, and a restore that became a cluster |
| 22 | Upgrades from 0.4.0, 0.3.0 and 0.2.0, with up to two earlier restores or a late mount. Six were of clusters |
| 8 | Random runs of `set`, `stop` and moves, with the command, the server or both killed half way |

No rightful folder was refused, and no replaced one served while it could read its archive. Each restore from the archive that was in use, with
a backup that it carried, was whole. The faults were in archives that the database had left.

## Finds

| What happened | Seen | Fix |
|---|---|---|
| A restore, an adoption or a forced member served with no archive, or a new one. A second restore from the old archive exited with 0 without its commits, **on the same machine** | 4 of 4 | Anchors counted only for the archive's holders. Others now count too, unless a holder replaces them or the machine still has the backup's history at another address |
| An archive was left for a copy of itself, or while it was full or unmounted. Another machine restored it short, with 0 | 6 of 6 | A server marks each archive that it no longer uses. 0.4.0 did so for a move, and the record in the log had replaced that, though it cannot tell a copy from a second path |
| A later history left the archive before its first commit, with the same result | 3 of 3 | The restore reads the last setting of every later history |
| A cluster of 0.4.0 was upgraded, and its `archive` setting removed at once. A member that had never led served with no archive and no problem | 2 of 2 | That member reports the archive that it was told of. It does not use it unasked, since a rehearsal's folder has the same link |
| `restore --until` from an archive that was left brought a revoked account back with no warning | 1 of 1 | It warns |
| A restore to a commit from while the archive was stopped did not take the archive back at its start | 1 of 1 | It takes the archive's last setting |
| `archive set` and `stop` said nothing when the earlier archive could not be told | 3 of 3 | They say so |
| `archive stop`, as the first use of this release on an earlier folder, left a record that a restore did not heed | 1 of 1 | The record names its history. It was checked by hand against 0.4.0, and has no test |

The first fix for a move marked only at a server's start. The random runs showed that a command could use the new archive first, and so
erase the only record of the old path. Commands now mark too. After that, 101 random steps and 290 restores had none that was short with 0.

## What the fixes cost

- A plain restore that was served as a rehearsal, and took saves, makes the next one on that machine exit with 23, unless the original has served there too. The machine cannot tell it from a real one. `--trial` avoids that.
- An archive that was left and then set again restores with 23 until the next commit.
- A start or a takeover waits up to 0.3 s for each left archive that hangs.

## Left open

- With `archive-required`, a cluster confirmed the commit that was under way when its archive hung (3 of 3). Holding it would need the successor to hold it too. The limits had denied this, and now state it.
- With `archive-required`, a single server that holds a commit for a hung archive does not answer `archive set`. The manual says to kill it first.
- An archive that is read-only or hung when it is left, or that a new history never used, cannot know. Only the anchors tell.
- If all members share one machine, the other members' anchors make a forced member with no archive look like a rehearsal, so that restore still exits with 0. Its status had a problem. [Since fixed](166-a-copy-of-the-archive.md#two-checks-of-earlier-entries).
- A member that has a copy of the archive passes for sound. The true archive is marked only if that member can see it too. [Since fixed](166-a-copy-of-the-archive.md).
