# Accounts in the log

## The problem

Accounts lived in `accounts.json`, which commands edited and the server polled. Nothing ordered a change against commits, so a backup, an
archive and a restore each had to guess which accounts a state had. Twenty-six bugs came of that, and each fix added a file or a rule:
copies of the newest set, notes of unarchived commits, ancestors, notices. The last, AV6, could not be closed that way. A cluster made it worse:
in `02f84ef` a revocation on a standby that was cut off succeeded, and the account went on writing (CC4).

So a change is now a record of the log, and whoever has the store open is the only one who can make one.

## The record

**Deltas or whole sets.** A whole set in each record is simplest for the archive. But adding n accounts then logs n² / 2 of them, and a
revocation on a full disk needs room for all. So adding and revoking are deltas of one group each, and only a restore, an upgrade and `rekey` replace the set.

**The record holds the hash of the secret, and the server's private key.** At first the plan was name, role and salt, as in the file, with the
archiver working out the hashes from `keys.json`. An archive that is behind a `rekey` would then need the old keys, which is `accounts-until-COMMIT` again.
With the hashes and the TLS key in it, the log has all that a restore needs. Neither lets its holder in.

**The checkpoint has the accounts of exactly its replay point.** Extents and verdicts may run ahead of it, since adding them twice is harmless.
Accounts could too, by their revisions, but then the archive, which starts again at that point, could not be told what was in force there.
The store keeps that set and each later record until it stops, which also gives a backup the accounts of its snapshot.

**A revocation ends the sessions before its record, and tells them after.** Ending them afterwards would let commits follow the record. Telling them
before would say `Denied` of something that a power cut may undo. A large commit that is partly in the log cannot be withdrawn, so the record waits for it.

## Who writes it

A command asks the server over its TLS port, with a secret derived from `keys.json`. A Unix socket in the folder would reach across
network namespaces, but needs a new name at each start, which a full disk may refuse, and a cluster could not forward it. The request stays among the door's
strangers, for whom seats are kept. It carries the account's salt, so the command can repeat it to whoever has the folder next, itself included.
That is why a killed server leaves no doubt; only a silent one does.

A lock on `state/root` says whose turn it is to open the store. A server holds it until it has announced itself, and a command for as long as it has the store.
The folder's own lock could not serve, since a second server must fail on it and not wait. `keys.json` could not, since `rekey` replaces it.

## Reading without the store

`url` and `user list` must work on a frozen, recovering or stopped server, and change nothing.

| Option | Why not |
|---|---|
| Ask the server, or else open the store | Waits out a recovery, fails on a frozen server, and begins an epoch |
| Keep a copy in a file | It is a second truth, which a crash makes stale. It is the design being removed |
| Read the journal and all of the log | Up to 3 GiB of log, or more for a stuck archive |

They read the files with no lock, and try again if the root has moved on. The root names the stretch of log since the last record of accounts,
which they skip. They still read the whole journal, 16 bytes for each page, and the log up to a change that no checkpoint has yet.

## `rekey`, and the upgrade

The record decides. The new keys are forced under another name first, and the accounts name their keys by a hash, so any reader knows which file counts.
That also catches a `keys.json` from before a `rekey`, which used to bring leaked URLs back in silence.

The upgrade logs the file's accounts and then removes the file, which is never edited in between. Putting them straight into a checkpoint would have
needed room in `state`, which an upgraded database may lack, and would have claimed them for commits that came before.

## Numbers

One run each, on a shared 32-core virtual machine under a load average near 90, so only the trends count. Each add is a process of its own.

| Milliseconds for each `user add` | First batch | Last batch |
|---|---|---|
| 0.2.0, server running, 4,000 in batches of 1,000 | 28 | 101 |
| Now, server running, 10,000 in batches of 1,000 | 21 | 17 |
| Now, server stopped, 1,500 in batches of 300 | 121 | 61 |

With about 600 MB of log unreplayed after a kill, `user list` took 0.07 s, and `user revoke`, which recovers, 2.7 s. During 1.2 GB of uploads,
1,034 runs of `strake url` all succeeded.

## What it costs

A change now waits for a frozen or recovering server, and needs to reach it. A change to a stopped database begins an epoch, so the next start holds
commits for one read lease, as any restart does.
