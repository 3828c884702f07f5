# MH3, MH4, MH5, MF14, MF16: a takeover had too many cases

**Found by** independent tests of the fixes of [KA3](KA3-two-live-histories-in-one-archive.md), by models. Those fixes caused MH3, MH5 and MF16.

| | How it showed |
|---|---|
| MH4 | A trial became the database, and its files were moved into the usual archive. The earlier folder still served old data |
| MH3 | A second restore that had first run with a spare archive was called an old disk at the usual one |
| MH5 | `verify` failed once a replaced history was pruned from between two others |
| MF14 | A restore applied the revocations of a trial that 0.3.0 had let in |
| MF16 | `adopt --current` could not take back a full archive |

**Cause.** Only a history with no files in the archive took it over, so the code had to guess what missing or present files meant.
The one record lay in the replaced folder, which is the one that gets pruned. It named only the next history, and its text needed a block.

**Fix.** One rule: the live history is the last that was served with the archive. Every start records that it replaces all the others, and
a replaced one is refused. A record is an empty file in both folders. Being "given up" is no longer stored: it means being replaced by an
ancestor. Gone are the test of whether a history was ever archived, the separate check for a running ancestor, and the record's text and its fallback.

Two histories can have no record. If they never shared an archive, the newcomer is refused when the other descends from it or has a later generation.
If 0.3.0 made the takeover, the clocks still decide.

**Not chosen.** Ordering by generation alone needs no record, but `cluster init` or `dissolve` on an old folder would then make it live.
With one numbered list of takeovers, the numbers of two archives collide when their folders are put together.

**Cost.** A start lists each history's folder, and forces those of its database. A server is refused while a trial that 0.3.0 let in runs with its archive.

**What remains.** LW10, which has no fix: a trial that is given the live archive
while the server is stopped takes exactly the steps of a real restore. `Takeover.IsMadeByARestoreThatCommitsNothing` and LW10's expected failure
take the same steps and ask for opposite outcomes. The refusal costs one `adopt --current`, where serving would give wrong answers.
Putting the takeover off until the first commit was weighed again. It fails too: readers of a restore with `--until` would get the discarded commits back from the earlier folder.

**Tests.** `Takeover.MH*`, `Takeover.MF14Leaves*` and `Machine.full_archive_takeover`.

## What the simpler rule broke

Another independent test, by a model, found these in its first form.

| | How it showed | Fix |
|---|---|---|
| NF1 | A database that was once restored did not start while its archive took no flush | Only missing records are written, and only a history that is new there waits for that |
| NF2 | Of two restores, the earlier was refused though it had never been served | Generations count only against one that has been archived, so that test is back |
| NF3 | A discarded folder took over an archive of 0.3.0, which has no generations | An unknown generation counts as later, and `cluster init` adds nothing to a newcomer's |
| NF4 | A given-up trial's revocations were kept if a sibling, not an ancestor, took the archive back | `adopt --current` stores its word again, in an empty file |
| NF6 | A trial that could not read the running server's folder replaced it | A newcomer must be able to read it |
| NF10 | A restore did not name a missing successor if another was there | It names each. `verify` still needs only one |

Their tests are in `Takeover.*` and `Machine.full_archive_takeover`. [NH1](NH1-which-history-is-the-older.md) has the rule as it now stands.
