# NH9: a history was served before it had barred the earlier one

**Found by** an independent test of [NF1's fix](MH4-takeovers-had-too-many-cases.md), which caused it, by a model.

**How it showed.** A trial's files were moved into the usual archive, which was read-only when the trial became the database. It confirmed commits, and the earlier folder could still be served.

**Cause.** Only a history with no files in the archive waited for its record.

**Fix.** Every single server does. NF1 does not return, since a record that is there is not written again.

**Test.** `Machine.moved_in_history_is_served_unrecorded`.

**Cost.** The first start after an upgrade waits if the archive has an earlier history, and takes not even an empty file. Its log says how to go on. A member still never waits for its archive.
