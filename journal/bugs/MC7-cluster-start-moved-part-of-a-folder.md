# `cluster start` moved only part of a folder, and adopted copies (MC6, MC7)

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A single server's archive was dropped in silence. A linked or mounted part left a folder that nothing served. An old copy was served as current.

**Cause.** It had its own short list of files, checked nothing before moving them, and adopted the first folder even when it had not moved it.

**Fix.** It moves the files that `Folder` lists, refuses links and mounts beforehand, and adopts only what it has just moved.

**Test.** The three of `Cluster.on_one_machine` fail at 34b6c220.

**Cost.** If it is killed just after the move, it may ask for `adopt`.
