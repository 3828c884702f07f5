# OD3, OD4: the newest history was called old

**Found by** an independent test of [NH1's fix](NH1-which-history-is-the-older.md), which caused them, by a model. That fix counts doubt against a folder, and these lacked a fact.

| What was refused | Cause | Fix |
|---|---|---|
| A member that had joined, when it was the first to be given the archive (OD3) | Only the founder had `descent` | The invitation carries it |
| A second restore by 0.3.0, at its first start (OD4) | It has no `unserved` | A start makes that if `address` is still blank |
| A restore of an adopted history, at its grandparent's archive (OD4) | A history from `init` had no generation | [The archive dates every history](OD5-a-discarded-restore-took-the-archive.md) |

**Tests.** `Cluster.archive.nh1_a_joiner_knows*` and `Machine.newest_restore_is_called_old`.

**What it cannot see.** A member that joined under 0.3.0 has no `descent`. If it is refused, it needs one `adopt --current`.
