# KA3, LA1: one archive had two live histories

**Found by** independent tests of the manual's caveats and of the operator's tools, by models.

**How it showed.** The folder from before a restore was served again, and new clients saved on the discarded history. Only health said so, until
the next backup (KA3). A rehearsal was served beside the live server with its archive, and a later, real restore applied the rehearsal's
revocations and keys (LA1).

**Cause.** Nothing recorded which history an archive belonged to. The server guessed from two clocks, and a restore took every relative for a successor.

**Fix** (`archive/succession.cpp`).

- Each server and member holds a shared lock in its history's folder while it runs. The writer's own lock would not do: it is let go when the
  archive is stuck, and between two primaries.
- A history that is new to an archive writes `superseded` into the folder of each other live history of the database, before its own first file.
  If one of those is locked it exits with 22, which systemd does not retry. A retry would take the archive over as soon as the live server died.
- A server or member that finds that record exits with 19, at its start or later, and marks its folder. So does one that comes to an archive in
  which a restore of it already lives.
- `adopt --current` on a marked folder takes the archive back, and records the later histories as given up. A restore still names their commits,
  but leaves out their changes to the accounts. Without the mark it does not, since it is also the step for any moved folder.
- For takeovers by 0.3.0, the comparison of clocks remains, and now writes the record. A trial after which the original went on does not pass it.

**Cost.** Standbys, and a server whose archive is stuck, keep a file open on the archive's disk. A member's start waits up to 0.3 s for a first look.

**What remains.** A rehearsal that is given the live archive while the live server is stopped is a takeover, as it must be, and costs the step above.
Where locks do not work, it stops the live server. A member whose archive does not answer serves until it does. If the two histories share no archive,
the earlier folder is byte for byte what it was before the restore, and so is all that it knows of: that part is a known issue.

**Tests.** `Takeover.*` and the cluster's `one_history_has_the_archive_at_a_time`. They replace `LaterHistory.IsAProblem*` and `IsNoProblem*`, which
expected the earlier folder and the trial to be served.
