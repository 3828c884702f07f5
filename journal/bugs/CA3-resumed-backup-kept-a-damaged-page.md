# CA3: a backup that had resumed kept a damaged page, and succeeded

**Found by** an independent test of 0.2.0, by a model.

**How it showed.** A backup lost its connection. A page that it had copied was edited, and then read badly. The backup copied the
page's remnant and exited with 0, but could not be verified or restored. Pruning the archive for it spoiled the older backup too.

**Cause.** The only check that a page was whole was a side effect of asking whether it was empty, and a later pass did not ask.

**Fix.** Every page is asked, on every pass.

**Other ways to the same end,** all looked at by reading. A server of another history is noticed by the backup, and one on an old
disk by the client's witness. A later pass gets whole pages, never only their changed objects, and a page that a reply withheld is
fetched again in full. The last was [a very full page](CA3b-a-full-page-could-not-be-restored-or-loaded.md).

**Test.** `Machine.backup_reconnects.a_damaged_page_that_it_copies_again_fails_it` fails without the fix.
