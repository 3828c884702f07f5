# 107 Requiring the archive

## The problem

A commit waits 0.8 s for the archive, and then goes on with a problem. If the archive's mount hangs and the database's disk
then dies, those commits are lost, and the archive could not even be marked (KA6).

## The options

| Option | Result |
|---|---|
| Refuse new commits while the archive is stuck or behind | Taken. They get `Unavailable` at admission, so they are sure not to have committed. Reads go on |
| Abort the commits that were already logged | Impossible. The log and the archive are forced side by side, so such a commit is durable before the archive is known to be stuck |
| Hold those until the archive has them | Taken for a single server. The client waits, and may get `OutcomeUnknown`. A stop ends the wait without confirming them |
| Hold them in a cluster too | Not taken. The log's thread would look like a frozen disk, and the successor would confirm them anyway. They are on the standbys' disks |
| Hold a restarted server until the archive has its last commits | Not taken. The server would answer nothing, not even reads. So `outcome` can call such a commit committed, which the manual says |

A primary that requires the archive and cannot find it hands over to a standby that can.

It is off by default, because it makes the archive's disk a second one whose failure stops saves. Turn it on where a lost
commit costs more than an outage, and above all for a single server.
