# KA19: what was set aside could be lost without a word

**Found by** a reading of the manual, by a model.

**How it showed.** After `lost --erase` on a disk that then recovered, a backup lacked the sound objects and said nothing, and `--give-up` destroyed them.

**Cause.** Neither command looked at what was set aside.

**Fix.** Both first try `--put-back` in a view. If that would bring anything back, `--give-up` refuses, and `backup` exits with 23. If the pages still cannot be read,
the backup says that it lacks them. Nothing can tell a dead disk behind a cache from damage while it stays dead, so `--erase` keeps the images, and only an explicit
`--give-up` destroys those.

**Test.** `Machine.set_aside.a_backup*` and `.what_reads_again*`, which both failed before.

**Cost.** A backup first reads all that is set aside. To be rid of objects that read again, put them back and erase them.
