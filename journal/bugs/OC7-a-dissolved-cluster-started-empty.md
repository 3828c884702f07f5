# OC7: a cluster on one machine started empty after `dissolve`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a `dissolve` onto `server-2`, `cluster start` advised `strake init` for `server-1`, and then served that empty database.

**Cause.** It looked for the database only in the first server's folder.

**Fix.** It renames the one folder that has a database to the first, and refuses if there are two.

**Test.** `Cluster.starting_again.after_dissolving_onto_the_second`.
