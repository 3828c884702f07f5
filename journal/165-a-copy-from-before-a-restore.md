# A copy from before a restore, at a member's address

[Entry 121](121-testing-a-clusters-operations.md#why-rk5-is-open) left RK5 open. A cluster that began with a restore has no secret that an earlier copy accepts, so it
could not stop one, and a new client with an old URL read and saved there.

## The plan was not enough

The plan was that entry's last option: a client asks every address of its URL. Writing the test showed how little that covers. A single server's URL has **one** address,
and a single server that is lost, restored and made a cluster is the usual story. An old *cluster's* URL was nearly safe already. Its quorum calls the members' addresses
itself, and a client asks them all before it follows a forced or dissolved server, though the first to welcome it then won.

| Option | Covers | Outcome |
|---|---|---|
| Every client asks every address | URLs with several | Three handshakes for each connect, and 2 s while a member is dead. Not built |
| Only a new client asks, and only if the server is alone | The same | Built. A quorum outranks a list anyway, and a client that comes back has asked before |
| The copy passes the primary's word on to its clients | Every URL | No. A backup's holder could draw clients to any address, and take their secrets |
| Members keep old secrets that clients show, and the primary challenges with them | Every URL, once one has called | Built |
| The same, in the log | The same, with no sharing | No. A backup would then stop a server |

Entry 121 turned the fourth down because members would hold users' secrets. But a member's folder already yields every current secret, and the primary already sends one to
whatever has the key at a member's address. An old secret opens the same account. The rule stands: a list counts only with a secret that the judged server accepts, and here too
a client brought it. The secrets go in `member`, since the power cut that brings an old machine back also empties the members' memory. Eight fit its block with room to spare.

The client does not call the copy again to show it the list. By calling the cluster it has handed over its secret, and the primary stops the copy.

## What it costs

| Connect | Extra handshakes |
|---|---|
| One address, a cluster of two or three, or a client that comes back | None |
| The first, with several addresses, to a server that is alone | One at each other address, and one more at that server. A silent address costs 2 s. After `force` or `dissolve`, old URLs paid this already |

A restored cluster's primary computes one more HMAC for each connect.

## Another find

The test of what remains failed at first: the status did not even *report* the copy. A folder that no command has given a generation sends no lineage, and the primary took its
denial for no answer. That is fixed in "Report a copy of generation zero that denies the primary".

## What has no fix

No client has called the cluster with a URL that the copy accepts, and the new client's URL leads to no later generation. Then all that the copy and the client hear could have
come from a thief's cluster, made of the same backup, beside a rightful server. They must do the same in both cases, and may not obey the thief. The limits say so, and one call with an old URL ends it.
The bound of eight is a choice: a copy that accepts none of the first eight is only reported too.

## Tests

In `tests/cluster/copy_from_before_a_restore.py`, all four failed before. One holds that a cluster with nothing but the backup stops nobody. `SearchBesideAnOldCopy` has the client's timing.
