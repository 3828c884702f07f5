# KA5: a folder from before `cluster init` served beside the cluster

**Found by** a reading of the manual, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** A member's machine came back on a snapshot from before `init`, as a single server. Programs with the one-address URL read old
data there, and lost their commits.

**Cause.** Neither that folder nor that URL knows of the cluster.

**Fix.** Members already probe each other's port for clients every second. If that answers with the database's key, and the member is not
heard, the primary sends it a client's Hello with its own newest commit. A server that lacks it marks its folder and exits with 19, as for any client.

**Test.** `Cluster.old_folders.the_primary_stops_a_server_on_a_folder_from_before_the_cluster`.

**Cost.** One more handshake a second while such a link is down.

**Still open.** It serves for the second or so until the probe, and for as long as no primary reaches it, or has no account in common with it.
Its disk is byte for byte that of a rightful single server, so only waiting at every single server's start could shorten that. The status calls the member silent.
