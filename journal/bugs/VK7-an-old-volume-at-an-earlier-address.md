# An old volume was served at an address that the server had left

**Found by** a review of the manual's limits, by a model.

**How it showed.** The server moved to another port. Its volume went back, settings and all, and old data was served, though the machine's other anchor had the later commit.

**Cause.** Other addresses' anchors were asked only if this address had none, so that a snapshot that was served for a test could not bar the live server ([124](../124-running-the-earlier-scripts.md)).

**Fix.** A single server always answers to every anchor that it is behind. So do the commands on a stopped one, which could otherwise hide the rollback.

An independent test by a model then found that a restore at the later address overwrote the only anchor that knew better (WE3). A new history now keeps its predecessor's last anchor in a file that ends in `.earlier`, which
only this check reads. `Machine.another_address.and_also_after_a_new_history_has_begun_at_the_later_address` fails without that.

**Cost.** The two cases leave the same files, so a test on a snapshot now does bar the original, unless the snapshot was given a new history. The error names the anchor to remove.

**Tests.** `Machine.another_address.an_old_volume_is_refused_at_an_address_that_the_server_has_left`, which fails without the fix. It has the steps of `a_snapshot_that_is_served_elsewhere_does_not_bar_the_original`, which asserted
the bug. `a_snapshot_with_a_new_history_does_not_bar_the_original` keeps what that one guarded.
