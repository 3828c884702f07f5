# OC4: advice to run `init` stopped `cluster start`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** On the folder of `cluster start`, `serve` advised `strake init`. After that the cluster did not start, and gave a raw error.

**Cause.** Only `cluster start` knew such a folder, and it moved any database there onto the first server's.

**Fix.** Every command knows it, and names `cluster start`. `init` refuses it. `cluster start` names both databases if it finds two.

**Test.** `Cluster.starting_again.after_init_on_its_folder`.
