# OD5: a discarded restore took the live one's archive

**Found by** an independent test of [NH1's fix](NH1-which-history-is-the-older.md), by a model.

**How it showed.** Of two restores, the second was tried and the first was chosen. The second could still take the archive over, and served old data.

**Cause.** The archive knew when the live history was made, and not when it was chosen.

**Fix.** A history's generation in an archive is at least the time of its first start there. The archiver writes it, in place of a watch that a short run could miss.

**Test.** `Machine.discarded_restore_takes_the_archive`.

**Cost.** A trial that is older than the live history's archive, and no descendant of it, needs one `adopt --current` to take that over.
