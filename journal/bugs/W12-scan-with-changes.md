# W12: a scan in an update that changes what it scans

**Found by** an independent test of the library, by a model.

**How it showed.** Copying each of 5,000 objects made 8,320 copies. Objects written ahead of the scan
came with their old bytes, and rolled-back objects and keys were listed. There was no error.

**Cause.** A scan laid the transaction's writes over each page or leaf as it loaded it. So it saw later
changes on the pages to come, and none on the present one.

**Fix.** One rule: a scan visits what existed when it began and still does when it is reached, as it is
then. An open scan has a `Baseline`, to which the write set hands whatever a write or a roll-back first
replaces. Pages and leaves are loaded as they were at the baseline, so splits made meanwhile do not
matter. An entry is looked up again only if its object, or its leaf's page, has changed since.

The unreleased work's fix was not carried over, since it rests on keys that are kept aside until the
commit. Its test was.

**Tests.** `ScansInUpdates.W12*` compare two interleaved scans with a model, through savepoints,
revivals and `release()`. Four were run without the fix, and failed. They use a real server and the steps
of the first case. The simulator's updates change nothing while they scan, so it could not find this.

**Cost.** An open scan keeps about 60 bytes for each object that the update changes meanwhile, and the
bytes that the update had written there before. No format or protocol changed. It was not timed.
