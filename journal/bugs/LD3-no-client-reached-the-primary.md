# A primary that no client reached led on

**Found by** an independent test of the cluster, by a model.

**How it showed.** Clients reached only the standbys. Nobody was served, and the status had no problem.

**Cause.** Only the members' own calls showed whether a port for clients worked.

**Fix.** A standby tells the others of a client that it has sent on, four times a second at most, by 12 bits of a hash of its Hello. If such clients fail to arrive for 2 s, the
primary has a problem and no machine may be lost. If it also has no other client, it hands over, and is passed over for 30 s or until a client comes.
Only a caller with an account counts. Addresses were no good for this, since a client may call each member from another.

**Test.** `Cluster.matrix.clients_miss_*`.

**Cost.** About 4 s pass before the handover. A primary that still has some clients only reports the rest, or two groups of them could move it to and fro. That clients
miss a standby cannot be known until it leads.
