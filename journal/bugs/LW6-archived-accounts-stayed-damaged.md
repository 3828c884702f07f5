# LW6: a running server missed damage to archived accounts

**Found by** a comparison of the tests of 0.2.0 and 0.3.0, by a model.

**How it showed.** `verify` failed while health was good.

**Cause.** The accounts had moved into the newest file, which nothing read.

**Fix.** [NH3's](NH3-newest-file-was-not-scrubbed.md). The damage is a problem until a backup or a start. 0.2.0 mended its file of accounts unaided.

**Test.** `Machine.damaged_archived_accounts.*` failed as an expected failure.

**Cost.** As NH3.
