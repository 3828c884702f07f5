# VE1: replies that waited to be made had no weight

**Found by** an independent test by a model.

**How it showed.** One connection that did not read its replies took a server with `--memory 256MiB` past 2,500 MiB, by 79 listings of the trail.

**Cause.** Nothing counted what a reply maker kept, and a listing could name any number of runs of objects.

**Fix.** A reply maker cannot be queued without a weight, which holds its connection back as fetches do. A listing may name as many runs as a watch.

**Test.** `BadClient.ThatNeverReadsCanQueueFewLargeListings` and `.CannotListMoreObjectsThanItCouldWatch`.

**Cost.** None. A list of check-outs is weighed only from the end of the force that it waits for.
