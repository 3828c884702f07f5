# 105. A trial is another database

## The problem

The manual told operators to rehearse by restoring into a spare folder. That folder had the live keys, so it drew a cluster's clients while no member
answered. Its status advised giving it an archive, and with the live one it barred the live server. Nothing could tell a rehearsal from a real restore.

## Options

| Option | Cost |
|---|---|
| Guess from the address, the archive and the clock, as 0.4.0 did | Each guess had a case that lost data |
| Require `--trial` or `--replace` | The safest, but it breaks every script that restores |
| `--trial` makes another database, and a plain restore is real | A rehearsal cannot use the live URLs |

The last was chosen. A trial keeps the accounts' names and roles, and gets new keys, salts and origin, and no archive. So no other code knows of trials:
clients, archives and anchors see an unrelated database. A plain restore says in its last line that it is real.

A real restore exits with 23 if an anchor of this machine has more than it brought back. That covers a revoked account with no archive, and an archive whose disk
hung before it could take a mark. A restore that lacks nothing, or that runs on another machine, still prints no warning. The revision of the accounts cannot
tell an addition from a revocation, so either gives 23. Keeping digests of revoked salts in the anchor would tell them apart, but an account that is missing is worth the exit code too.

A restore on a new machine cannot know of a generation that came after its backup, and clients of that one will not follow it. `--replaces` names it.
