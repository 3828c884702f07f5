# 106 The archive belongs to the database

## The problem

In 0.4.0 a server knew its archive by a path in its own settings, and by a hash of that path in its folder. So nothing told
the archive from an empty mount point, from a typing error or from a local folder of the same name on another member.

| Row | What happened |
|---|---|
| PA1 | A standby rebooted without its mount, was healthy, took over and archived nothing |
| PC1 | A member with a mistyped path made a second archive once it led |
| NH9 | A cluster that a restore had replaced confirmed saves until its mount came |
| OD6 | A founding ignored the archive's mark |

Each earlier fix had added a witness of its own: `archive-before`, a link that was "unreached", a path that members sent each
other, and a mark in an archive that was about to be left.

## The decision

The archive has a random identity. It is a record of the accounts in the log, and the name of an empty file in the archive.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Where the record lives | Among the accounts' records, which already reach checkpoints, standbys, backups and archives | A record of its own would have needed all four again |
| The file | Empty, with the identity in its name | A file with text needs room on a full disk, and can rot |
| When a start logs it | After the archive has accepted the database | Logging first would let a standby make the file on a bare mount point, and would give an old disk a new record before it is judged |
| A path without the identity | Refused if it has another archive, or the right one is at its usual path. Otherwise awaited | Refusing always would make a late mount at a member's own path need a person |
| A member that names another | It stops once its log is current | At its start its log may still name an archive that the cluster has left, and it could then never start |
| A new history | Knows the archive, and uses it once a start or a command names it | Using it unasked would let a rehearsal in the manner of 0.4.0, with no archive, bar the live server |
| A new history that names an empty folder | Refused, like any other | 0.4.0 allowed it. But that cannot be told from a typing error after a real restore. A trial has `--trial` |
| Changing it under a server | The server opens its store again, and a primary hands over | Swapping archivers in place needs the log's follower to be rewound, and a second way to open an archive. The start is the one way |
| Going on without it | `strake archive skip`, a word in `archive-link` that ends when the archive is next reached | `archive stop` cannot be logged by a cluster that does not serve, and drops the log that the archive lacks. `vouch` says something else, and an operator who lacks a member would skip the check unawares |
| A start that names the stopped archive | Serves with a problem, and sets nothing | Setting it again would begin a new archive on the mount point of the dead one |

A founding needs one member that has read the archive and found its own log no older. The best log is then no older either. A
process that has seen the cluster serve does not wait, so a broken etcd and a hung archive together still stop nobody.

## What it cost

- **The code did not shrink.** The files that choose, await and look for an archive went from 913 lines to 1,183, and all of
  `src` grew by 572. The plan had estimated 100 fewer. What judges is smaller: one function of 20 lines reads the archive for a
  single server, a member and `force`, in place of three. The rest is new: three commands, serving anew, and a lookout on standbys.
- A cluster's cold start waits for its mount. It served 2.3 s after a mount that was 10 s late, and a single server 0.2 s after (one run each).
- An archive that is moved by a copy leaves the original with no sign that it was left. Only the machine's own record can tell a restore from it.
- A database of 0.1 that names an empty folder now waits for `strake archive set`, since it recorded nothing.
- The simulator does not model the wait. Tests with real processes do.

## Wrong guesses

- The skip was first an empty `archive-link`. That lost the path, so a command on a stopped database no longer archived its
  change, and the archiver forced every file as after a move, which hung one test on a stalled disk.
- One test had expected a restore to be silent about an account that never reached the archive. It passed only because the accounts of a
  new database have revision 0, which the reader took for "unknown". Logging the archive raises that to 1, and the restore now warns.
