# U1: uploads that never committed stopped everyone

**Found by** an earlier independent test, by a model.

**How it showed.** One session sent four commits of 128 MiB but for their last parts, and kept its lease.
Every commit was then refused.

**Cause.** Parts that were waiting shared one limit, and whoever came next was refused.

**Fix.** Room is taken back from an upload that has stalled, and from a session that has over a quarter of it.
Commits of one part have a sixteenth more. Evicting the largest was rejected: it is the nearest to finishing,
so large commits would abort each other.

**Test.** `Uploads.U1*` failed without the fix. The first steps, on the real server, now pass. The simulator's
clients always finish their commits, so no seed met it.

**Cost.** When the room is full, a commit that arrives at under 256 KiB a second may be rerun.
