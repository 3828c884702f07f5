# NC2, NC5, MF15: commands did not pass on what the archive showed

**Found by** independent tests of the operator's tools, by models. [LA1's fix](KA3-two-live-histories-in-one-archive.md) caused NC5.

| | How it showed | Cause | Fix |
|---|---|---|---|
| NC2 | After two `user add` on a rolled-back folder, a start without `--archive` served a revoked account | The commands only warned, and raised the accounts' revision past the archive's | A command that sees the proof marks the folder, as a server does |
| NC5 | A restore left out a given-up history's revocations in silence | It skipped that history's accounts | It lists them as undone |
| MF15 | `verify` passed a folder that `serve` refused | It read only the folder's own mark | It reads the archive's record too |

**Tests.** `Machine.old_disk_accounts`, `Takeover.NC5*` and `Takeover.MF15*`.

**Left.** A command that cannot reach the archive sees no proof, so NC2's steps with the archive away still hide it from a start without `--archive`. That was not run.

`OlderFolder.UndoesNothing*` had required further changes to succeed, and now requires their refusal. A model that wrote neither agreed,
and asked for `OlderFolder.NorByChanges*`, in which the folder still overtakes its archive.
