# A connected client counted as unable to reach the primary

**Found by** an independent test of the cluster, by a model.

**How it showed.** One client on an unsteady link made `can_lose_one` false.

**Cause.** LD3's fix. A client whose session is silent greets the standbys, but keeps its session and never greets the primary again.

**Fix.** Clients are told apart by account and label, and one that has a connection is no stray.

**Test.** `StrayClients.OneThatKeepsItsSessionIsNone`.

**Cost.** A client that cannot reach the primary is not reported while another with its account and label is connected.
