# H1: a failed restore, a failed load or a killed `init` blocked the next try

**Found by** an independent test of storage, by a model.

**How it showed.** On XFS or btrfs, a failed restore or load left 64 MiB of ballast, and the next try refused the
folder as not empty. After a killed `init`, the next said that the folder held part of a database.

**Cause.** A failed command removes what the store has told it of, and the ballast is made beneath the store. A killed
`init` cannot tidy up, and the next one took any file for data.

**Fix.** The ballast's names are noted along with each of the store's folders. `init` removes a store that no server
has opened: one that has only the files which `init` makes, with an empty journal and page file, a log of zeros and
no mark of another folder. It looks for the keys again once it has the lock.

**Tests.** `Machine.failed_commands.failed_load_on_xfs` and `init_killed_at_each_force` failed with the earlier
program. The first script was lost. The two `init_spares_*` tests show what must not be removed.

**What was rejected.** A file that says "unfinished". It could outlive the command, and would then let `init` remove
a database that had lost its keys. A restore or load that is killed is
[another case](AF6-killed-restore-blocked-the-next.md).

**Cost.** None.
