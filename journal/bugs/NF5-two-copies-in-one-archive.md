# NF5: a second database could not leave a shared archive

**Found by** an independent test of [MH4's fix](MH4-takeovers-had-too-many-cases.md), by a model.

**How it showed.** Under 0.3.0, a database and a restore of it shared an archive. Once the original was upgraded, the restore was refused even with an archive of its own.

**Cause.** A record barred a history wherever it went. But one that its own ancestor replaced, on no operator's word, is a trial, and any trial may have its own archive.

**Fix.** Such a record counts only while the start names that archive, or none.

**Test.** `Machine.two_copies_in_one_archive`.

**What it cannot see.** If the restore is upgraded first, it replaces the original, exactly as in MH4. `adopt --new-history` and another archive then keep both, with every commit.
