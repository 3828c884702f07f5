# One program hid all its namesakes that could not reach the primary

**Found by** an independent test of the cluster, by a model.

**How it showed.** A monitor on the primary's machine had the programs' URL. When only it reached the primary, there was no problem and no handover.

**Cause.** [NE2's fix](NE2-connected-client-counted-as-a-stray.md) told clients apart only by account and label.

**Fix.** Their host counts too. A client may call each member from another address, so an arrival with the very same Hello also accounts for four reports. The Hello has no id, and a new field would lock out earlier servers.

**Tests.** `Cluster.namesakes.*`, which were expected failures, and `StrayClients.*`.

**Cost.** A client that uses several addresses is reported if its session keeps falling silent. Namesakes behind one address still pass for one client.
