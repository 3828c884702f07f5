# AA2: a slab whose scan met a failed read was never compacted

**Found by** an independent test of the fixes for storage, by a model.

**How it showed.** Two thirds of a full disk were erased while its reads failed for 10 s. It stayed full until a restart.

**Cause.** A slab that compaction could not empty was marked immovable, and nothing took that back. Besides, a damaged
page could be stored anew only outside the reserve of slabs, and a cleaner with no room tried one about every 100 s.

**Fix.** Such a slab is set aside. One is tried again every two seconds or so while space is short, and every half minute
otherwise. If any of it can be moved, the next is tried at once. Mending may use the reserve, and keeps its pace on a
full disk.

**Tests.** `StoreFullDisk.AA2*` failed without the fix. In the script, commits resume within 3 s.

**What failed.** Retrying slabs alone. It passed the script, but not the test in which another program takes the rest of
the disk, since mending had no room.

**Cost.** A slab with a sector that stays bad is read again at that rate, until its last image is dropped.
