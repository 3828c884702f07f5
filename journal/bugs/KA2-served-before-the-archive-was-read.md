# KA2, KA1: an old disk was served before its archive had been read

**Found by** an independent test of the manual's own caveats, by a model.

**How it showed.** A volume was rolled back. Its archive was slow, not yet mounted (KA2), or left out of the start (KA1). The server gave old data,
called a confirmed commit aborted and confirmed new ones, which the restore that it later advised did not have.

**Cause.** Only the archiver looked at the archive. A start gave it 3 s, went on at once if it failed, and made none without `--archive`.
[CA2](CA2-old-disk-served-despite-its-archive.md) had rejected waiting, for availability.

**Fix.** Before it serves, a single server judges itself by the archive that the start names and by the one in `archive-link`
(`runtime/archive_wait.cpp`). It waits while a place that has had files is missing, unreadable or silent. The reading is on a thread that can be left
behind, so that `/health` answers, SIGTERM works and removing the link ends the wait. That step was already how one stops archiving, and it
cannot be left in a configuration as a flag could: a start with the archive writes the link again. A member does not wait.

A moved archive needs no step, since the new place has the history's folder. Nor does a copied folder wait for a path that the start does not name:
it was adopted on an operator's word, and the path may be another machine's.

**Cost.** A sound single server whose archive is out of reach at a start is down until someone acts.

**A wrong turn.** At first the link's archive counted for good, so that the manual's way to keep a refused disk with a new archive was refused too.
`adopt --current` of a marked folder now forgets that path.

**What cannot be fixed (KA1).** Take a server with no archive and no other member. In one run it stops after commit N. In another it goes on to N+1,
and its volume is then put back to N. At the next start every byte that the server was given is the same in both, inode numbers and birth times
included. It must serve in the first, so it serves in the second, until a client shows it N+1. Only a record outside the volume could tell, and the
archive and the cluster are those records.

**Tests.** `OldDisk.KA1*`, `OldDisk.KA2*` and `Archive.KA1*`. Tests that served with the archive out of reach now first see the wait, and take the step.
