# A resumed archive file got commits before the end named it

**Found by** an independent test of the archive on a failing disk, by a model. Seven seeds showed it too.

**How it showed.** After a kill and one failed flush, the archive had a hole while health was good. Or a restore asked for a file that never was.

**Cause.** Two rules rest on `.end` naming a file before that gets a commit or a seal: what a writer must write again after a failed force, and what a reader takes for a lost file. `begin_file` kept to that. A writer that resumed a file whose beginning had been cut short did not.

**Fix.** A writer durably notes the file that it has resumed, before its first change to it.

**Test.** `ArchiveFailures.NoTwo*` fail each pair of disk operations in turn. Both fail at 34b6c220.

**Cost.** One force of `.end` each time that the archive is opened.

**Rejected.** Writing again all of any file that the end does not name. With the end lost, that would rewrite confirmed commits in place, where a power cut could tear them.
