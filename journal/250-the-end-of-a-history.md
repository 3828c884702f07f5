# What a reader of the trail meets at the end of a history

## The problem

A mirror's views are ahead of its position. A restore may keep the position and undo what a view read (bug VC3). Programs that follow the manual of 0.5.0, with its libraries, had to become safe too.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A flag in `TrailPage`, or an entry for the restore | No existing program looks at it |
| Stop a reader only if the restore lost commits | The server cannot know. A backup does not say what came after it, and a forced member cannot ask the others |
| Give each view a position, for the mirror to store | A new call in four languages, and old programs stay wrong |
| `HistoryDiscarded` for every position of an earlier history | The manual's remedy is `db.position()`, so an exporter would skip entries that the trail has |
| **`TrailGap` at the end of each history** | Chosen. Its documented remedy is right for both: an exporter goes on from `next()`, and a mirror reads everything again. Old watches turn it into `reread` |

The server cannot tell an exporter from a mirror, so both are stopped, even one that began after the restore. A backup asks with `through`, which lets it pass, and so does `strake commits` with no `--after`.

## A wrong guess

The first reports of VC6 expected a follower to pass a `force` with no error, if the forced member had every commit. That is the second option above. The follower keeps its position and loses no entry, but it does get the `TrailGap`.
