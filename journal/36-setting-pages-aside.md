# Setting pages aside

**The problem** is [CA11](bugs/CA11-erase-destroyed-sound-pages.md): what `strake lost --erase` takes must be kept, and be put back without
undoing anything that users have done since. The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The cleaner keeps the remnant when it folds a clear into it | If the page reads again before that fold, or after a crash, there is no remnant, and the sound page is cleared. Nor could it tell `drop_file` from `--erase` |
| A request before the erase, made durable by a checkpoint | Two steps. If the commit then fails, the kept page goes stale, and putting it back revives what users erased later |
| A list of the pages as objects in the database | It can be damaged itself, and backups would have the list without the images |
| A new kind of redo record | Giving up has no record to ride on, and the write set, the core and watches would all have to learn it |
| **Erases on two system pages that stay empty** | Chosen |

The orders are ordinary redo. So they are atomic with the erase, locks order them, and recovery replays them. The archive carries them too, which
gave something unplanned: a database restored through the erase sets the backup's sound pages aside, and can put them back.

The store takes the version when it indexes the commit, with no read: the base image's place, the places under it if that is a remnant, and
a copy of the unfolded redo. It costs other commits a look at the first page of each part.

**What users did since.** An object that is absent may have been made again and erased. Refusing any page that had changed would be sound, but one
edit would then block a page. So the server notes the serials that later commits touch. For a key that is its bucket, which tells only while one leaf covers the
key. The erase therefore sets aside every leaf that takes over a lost range too, and a key returns if that leaf's header and the key's bucket are untouched. After a split, the
command prints the key and leaves it. Noting buckets across all leaves would cover splits, but would grow with every change to any index.

**Keys are inserted, not their pages restored,** since the trees have been mended and used since. Their hashes show whose they are.

**Large objects.** Chunks are no longer erased with their stub, and the search for unlisted chunks waits until nothing is set aside. Lost
chunks return first, each in its own commit, since one that nothing lists is harmless. A stub returns only if all its bytes can be read.

**All or nothing.** Pages are given up together, because a stub needs its chunks and a key needs the notes of another leaf. A second run
finds what the first put back unchanged, and passes over it.

**A wrong guess.** Names were thought to be all that the catalogue needed back. Trying all 127 mixes of seven lost pages showed that an index can also
lose every trace of its drawn id, which now returns too.

**Limits.** The list is in memory and in every checkpoint, and has no bound but the administrator's commits that add to it. If several indexes of a restored database lost
their links at once, their keys return to the trees named `lost index N`, not to the empty ones that got their names.
