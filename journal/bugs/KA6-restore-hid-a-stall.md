# A restore did not say that its archive had been behind

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** Commits were confirmed while the archive was stuck. The database's disk died, and `restore` exited with 0 without them.

**Cause.** Only the server's health knew of it.

**Fix.** After a failed write, and before commits go on, the writer sets a flag in `.end`. That is rewritten in place, so it works on a full disk. A plain restore then exits with 23. [The mark](NH5-the-end-could-not-be-marked.md) has since replaced the flag.

**Test.** `Machine.short_archives.one_whose_disk_is_full_says_so_until_it_catches_up` fails at 34b6c220.

**Cost.** One more field in `.end`, which 0.3.0 ignores.

**Left.** A disk that hangs, or takes no write at all, can record nothing. Its bytes are then those of an archive whose server died at that moment, so no restore can tell the two apart. That stays a known issue.
