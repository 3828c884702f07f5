# An archive that knows its timeline and its end

**The problem.** The archive knew only commit numbers, and kept its alarms in memory. It joined the
log of an old copy to that of the real database, wrote into the mount point of a missing disk, trusted
a force that it retried, passed `verify` without its newest file, and cleared an alarm when a backup
merely began. Restores by time believed the clock of whoever took the backup, and a clock that never
steps. No test saw any of it, since none ran two copies of one history, failed a force of the
archive, or moved a clock backwards. The options below were weighed by reasoning, not measured.

## Telling timelines apart

| Option | Verdict |
|---|---|
| Compare the last commit's checksum | Works only while the log still holds that commit. Kept for format 1, which has nothing else |
| Record the log's address and chain value | Has the same limit, and ties the archive to one server's log layout |
| Mark the epoch of each commit | Chosen. Every run has a new epoch and the store keeps them all, so the test needs no log and no memory of an earlier refusal. A standby that takes over passes it, and a backup can be checked against an archive in the same way |

A commit of a format 1 archive has no epoch, so a backup of another copy at that commit is not caught.

## Knowing the end

A file cannot vouch for its own presence, so `end` does. It is replaced after every force, which
makes three forces a round in place of one, ten times a second. Writing it once a second would save
those, but leave a second that could be lost unnoticed.

`end` also says how much was forced. After a failed force Linux keeps the bytes readable and calls
them clean. Cutting the file back to the recorded point would destroy good commits if `end` were
ever stale, so the bytes past it are written again instead, and then checked.

The gap's alarm lives in `end` too, where a successor finds it. The backup command says when it has
finished, as the server cannot tell that from the last page being read.

## A disk that is not mounted

An empty mount point looks like a new disk. A command to prepare an archive would tell them apart,
but would break every existing configuration. So the database remembers where it has archived, and
before that the server consults `/etc/fstab`.

## Time

Forcing the log's times never to fall would let one commit from an hour ahead misdate an hour of good
ones. The log keeps what the clock said, and a restore looks for every place where the clock passed
the wanted time. That costs a read of the archive from the backup on.

Files of commit numbers age by running time, saved at each checkpoint. A server that is often down
keeps them longer than a day. The store's model test now steps the clock by 26 hours either way.

## File systems that copy on write

Reserving space means nothing where overwriting needs more. btrfs can be told not to copy a file, but
one snapshot undoes that, so it is refused by name, with ZFS and bcachefs. XFS copies only blocks that
a reflink shares, and a start parts those or is refused. A reflink of a running server's files can
still make a force fail on a full disk. The server then stops, and loses nothing acknowledged.
