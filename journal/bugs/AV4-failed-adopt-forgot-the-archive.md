# AV4: a failed `adopt --new-history` forgot the archive

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** The adoption was refused, so the history stayed. A revocation then gave no warning, and a restore undid it.

**Cause.** `archive-link` was removed first.

**Fix.** It is removed last. An adoption that is killed in between leaves the link as it was, and a restore names any
change that then comes through it (AC4).

**Test.** `Credentials.AV4*`, which failed before.

**Cost.** None.
