# E14: a database from before the first release was served empty

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `verify` passed a database that f7d88ec wrote. The server served it empty, and overwrote its log.

**Cause.** The log's header had grown with no new format number, and one of another size was taken for the log's end.

**Fix.** A header that is sound and in its place, but of another size, refuses the start and `verify`. This release's
changes have a new number, and format 2 is refused. Such a database with no log left to replay has no such header, and
is not refused.

**Tests.** `StoreLogEnd.E14AShorterHeaderOfAnUnreleasedFormatIsRefused` failed without the check. The script that
showed the bug holds.

**Cost.** None.
