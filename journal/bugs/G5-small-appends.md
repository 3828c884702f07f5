# G5: a small append cost its whole chunk

**Found by** an earlier independent test, by a model.

**How it showed.** Each append of 100 bytes logged 35 KB. With savepoints, 2 MB of appends held 663 MB, and one update
was refused after 223 KB of them.

**Cause.** A transaction kept each changed chunk whole, and redo could not lengthen an object.

**Fix.** It keeps only the span that has changed. A patch may extend its object. Successive appends share one block, of
which each saved version is a beginning.

**Tests.** `Appends.G5SendAboutWhatTheyAdd` failed before the fix. `G5KeepFewCopies...` and
`WriteLimit.G5AnAppendCountsForWhatItAdds` were written after it, and a model test mixes appends with savepoints. The
steps were rerun on a real server: a commit of one append logs 8,192 bytes, the smallest group, and 5,000 appends with
savepoints hold 3 MiB.

**Cost.** A new kind of redo record in format 3. An append after a `roll_back` copies the span once.
