# AV6: changes made while the archive was stuck showed in an earlier `--until`

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** An account was added two commits after the one restored, and the restore had it, in silence.

**Cause.** Accounts are not in the log. An archive that catches up writes the newest ahead of all the commits that it lacks.

An account that was added and revoked meanwhile was in no restore, and none named it.

**First attempt.** A restore names the changes whose time is later than the commit that it stopped before (AC4). It still kept them.

**Fix.** Before it confirms a commit that the archive lacks, the server writes its number to `unarchived`. A change reads that, and first saves
the credentials that it replaces under that number. The archive's writer logs each saved set ahead of the commits that it held for.

**What was rejected.** Placing a change by its time: a step of the clock could undo a revocation that came before the commit.
Forcing `unarchived`: that is another force for each commit while the archive is in trouble. Refusing a change that cannot be saved:
a revocation must work on a full disk.

**What is left.** If the disk has no room for those files, or a power cut loses the number and a change comes before the next start,
the change is archived early as before, and a restore names it. It is never archived late.
The same holds for a change during or after a run without `--archive`, which notes no commits, and around `adopt --current`, which drops
the saved sets because commit numbers may be used again.

**Found later,** by reading, by a model, and then shown on the real programs. Two cases were silent.
- An older `accounts.json` replaced a revocation that the archive's log lacked, and a restore had the account. Each change now leaves a copy,
  `accounts-newest.json`. A server or command that finds a lower revision than the copy's saves the copy for the commits that the archive
  lacks. If a command finds it after a run without `--archive`, no commit is noted, so the restore still has the account, with a caution.
  A disk with no room for the copy leaves this case as it was.
- An account that came and went in a run without `--archive` was in no restore. It still is not, but a restore sees the skipped revisions and says so.

**Tests.** `FaultyArchive.AV6*`, `OverwrittenRevocation.AV6*` and `Credentials.AV6ARestoreSays*`, which failed before. `LateCredentials.AV6*` check the cautions, with `unarchived` and without it.
What is left is open: `Known.AV6_restore_has_other_accounts`.

**Cost.** While the archive is behind, one unforced write for each group of commits, and a copy of the accounts for each change.
With an archive, each change also forces `accounts-newest.json`, and the server reads it once a second.

**Closed** by CA5, which made accounts records of the log: see [CA5-restores.md](CA5-restores.md).
