# Format 7

Four wrong answers stayed open after 0.5.0 because each seemed to need new stored data: WE4, WE8, VK12 and WF4. This is what each got, and what was weighed against it.
Only the chosen ways were built. The others were rejected on paper, for the reasons given.

| It holds | Where | For |
|---|---|---|
| The histories that an adoption ended, and where | The root | WE4, and trimmed positions |
| How often the database came back from another history | The root | WE8 |
| The serials that a clear erased | The clear's bytes in the log, and the trail | VK12 |
| The accounts as of the newest commit | A second record in the journal, and the backup's credentials | WF4 |
| When each account was added | A new kind of record for the whole set, and the backup's credentials | VF10 |
| That a restore has yet to take the original's place | A file in the folder | LA11 |

Each only adds to format 6, so the migration is the rewrite of the root that every start already does. Backups and archives go to version 7, for the new record.
A member's copy carries the root, so the members' protocol goes from 3 to 4, and a cluster is upgraded all at once.

## The trail on a full disk

[Entry 210](210-who-changed-what.md) chose a gap, since holding the log "stops the erasing that frees the disk". That was a wrong guess about sizes. A small erase takes 8 KiB of log and 50 bytes of trail,
so any room that the log or the page file can spare lasts the trail a hundred times as long.

| Way | Verdict |
|---|---|
| Keep the log until its entries are saved, and give the trail room from the other files | Chosen. It is the rule that already made recovery right, with its exception removed, and it deletes two earlier patches |
| Put unsaved entries in the journal | The journal has all the means of finding room. But the entry of a large drop is tens of MB, twice over, so it would need the first way too |
| A larger fixed reserve | Only moves the loss |

The first version spent a 4 KiB block on each checkpoint, and a full disk checkpoints after nearly every commit. With the simulator's small sizes it refused the 152nd commit. Saving only when that frees a file of the log made it the 380th,
with entries of about 600 bytes and 224 KiB of reserve.

## Going back to an earlier folder

| Way | Verdict |
|---|---|
| Log a record of the accounts, as a step that stops readers | It raises the accounts' revision. That can hide an old disk from its anchor, and makes restores warn of changes that never were |
| Log an empty commit | The same, for commits |
| Count returns in the root, and stamp positions | Chosen. Nothing is logged, and it works with the trail off |

## What a drop erased

| Way | Verdict |
|---|---|
| Runs as the clear's bytes | Chosen. Every released reader already skips them |
| Runs in the commit's note | A note is one record, of up to tens of MB for a large drop, and is copied into every listing |
| Log the erases | 8 bytes for each object, where a full disk has room for 16 for each page |
| Read the page as the entry is made | Making an entry must not wait for the disk, and a replay no longer has the page |

## The accounts of a backup's commit

| Way | Verdict |
|---|---|
| Keep the set from before the last run of changes | Chosen. It is copied only when that run follows a commit that may still be backed up |
| A list of additions inside the accounts | Every copy of the accounts would carry it, and a set-up makes 600,000 grants with no commit |
| Keep those records unfolded | Unbounded on a database that has no commits |
| Refuse `--until` that commit | Also refuses after a harmless `archive set` |
