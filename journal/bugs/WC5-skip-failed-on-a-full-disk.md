# WC5: `archive skip` failed on a full disk

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server with a full disk waited for its unmounted archive. The `strake archive skip` that it advised exited with 18, so nobody could erase anything.

**Cause.** The command replaced `archive-link` with a new file.

**Fix.** If that fails, it adds its word to the file in place. The server takes the word back in place too.

**Test.** `Machine.required_archive.it_can_be_skipped_on_a_full_disk*`, which fails on 0.5.0.

**Cost.** None.
