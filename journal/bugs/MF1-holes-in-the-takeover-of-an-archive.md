# MF1 and others: holes in the takeover of an archive

**Found by** an independent test of the fixes of [KA2](KA2-served-before-the-archive-was-read.md), [KA3](KA3-two-live-histories-in-one-archive.md)
and [LA9](LA9-start-without-the-archive-was-healthy.md), by a model. Those fixes caused MF1, MF3 and the worse half of MF5.

| | How it showed | Cause | Fix |
|---|---|---|---|
| MF1 | The later data was copied over a refused folder, and `adopt --current` gave up that very history | It took the history from the old mark | It takes it from the store |
| MF3 | `user revoke` failed while the server waited for its archive | The server held the folder, with nobody to answer | It lets the folder go while it waits, and then starts again from the top, at the cost of a second recovery |
| MF5 | An earlier history whose files had been removed took the archive over | Having no files there passed for being new | One that has ever been archived takes over only from its known ancestors |
| MF2 | On a full archive disk nothing barred the earlier folder | The record needed a block, and its failure held nothing up | An empty record bars too, and a single server makes it before it serves |
| MF7 | A member without the setting, or `cluster init`, passed over the record | Only a named archive was watched | The folder's own is watched too, and judges it before it becomes a member |
| MF11, MF12 | A cluster without its archive was healthy under some primaries | Only the primary's link counted | Any member that has the link tells the others |
| MF6 | A copy that lacked the later history verified | Readers ignored the record | `verify` fails, and `restore` names that history |
| MF14 | A trial that 0.3.0 had let in was served beside its original again | Only new histories were checked | It is refused while an ancestor that nothing bars is running |

**What remains.** What such a trial has already archived still reaches a restore, so the upgrade steps say to remove its folder.

**Tests.** `Takeover.MF*`, and the cluster's `a_folder_that_its_archive_shows_to_be_old_founds_no_cluster`, `one_history_has_the_archive_at_a_time`
and `members_that_all_lack_their_archive_are_reported`.
