# O3 and O8: two statements of the changelog were too wide

**Found by** an independent test of the operator's tools, by a model.

**O3.** With four writers, giving a printed time back to `restore --until` restored up to two commits more than the one
that it was printed for. The restore is right for that time: commits of one group share it, and a backup's time is read
just after its snapshot. The changelog had said that a time names one state. It and `docs/backup.md` now say what holds.

**O8.** A library of 0.1 takes a drawn index id for a page, and so gets `NotFound` for an index that was made after a
restore. That library cannot be changed, and the upgrade steps now list this.

No code changed.
