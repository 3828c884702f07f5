# NH1, NF3, NH2: which of two histories is the older

**Found by** independent tests of [MH4's fix](MH4-takeovers-had-too-many-cases.md), by models.

| | How it showed | What stood in for a fact |
|---|---|---|
| NH1 | A replaced folder that never had an archive took its successor's, and served old data | "Has been archived" for "has been served" |
| NF3 | So did a discarded cluster after `dissolve` | The folder's present generation for the history's first |
| NH2 | An adopted history was called old when it came back from a spare archive | `archive-state`, which is overwritten, for the history that it was adopted from |

**Fix.** The command that begins a history writes those three facts down, in `descent` and `unserved`. The rule is then:

1. A history is refused if the archive records that it was replaced, or another is running there.
2. If it has no files there, it must also be later than the live one. It is if it descends from that, began after that was first served there, or has never been served. It is not if that descends from it.
3. It records that it has replaced all the others, and a single server confirms nothing before that.

**Tests.** `Machine.unarchived_folder_takes_a_later_archive`, `old_folder_takes_a_later_archive` and `newest_history_is_called_old`.

**Cost.** Two small files. An archive that only 0.3.0 has written gives no generation. So a second restore that was first tried with no archive needs one `adopt --current` there.

**What it cannot see.** If 0.3.0 dissolved the cluster, nothing says when its history began.
