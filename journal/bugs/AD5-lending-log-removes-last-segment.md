# AD5: after an upgrade on a full disk, a crash left a database that would not open

**Found by** following up the limit of O7's fix, by a model. That fix caused it.

**How it showed.** A database with no room in `state` and no log to spare dropped its files on a full disk, and was
killed a quarter of a second later. It then refused to start: "log/segment-N is missing". With a little more of the
log used, it refused commits for good instead.

**Cause.** The log's last segment is never written, so that a missing file shows. O7's fix took it for an unused one, and
removed it to make room for a checkpoint.

**Fix.** That segment keeps its name and gives up only its space. So there is always one to lend. A whole one replaces
it when the log next grows.

**Test.** `StoreFullDisk.AD5*` cuts the power before every operation, and failed in both ways without the fix.

**A wrong guess.** That the fix for O7 did nothing without a spare segment. The test at first let the log keep one, and passed.

**Cost.** Format 3 allows an empty last segment. If the first checkpoint takes more than the log can lend,
space must still be freed by hand.

**Suspected since, and not shown.** That a copy whose last file was cut to nothing would pass for a lent segment, and lose
commits. In 26 such copies of crashed folders, each either had the last commit or was refused.

**With `state` on a full disk of its own,** no checkpoint could be written, so the log filled its disk too. The journal now lodges
in the log's folder (see AR5). `StoreFullDisk.AD5UpgradedWithState*` failed without that.
