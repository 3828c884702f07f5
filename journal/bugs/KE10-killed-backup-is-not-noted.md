# KE10: a backup that is killed just after its manifest is not noted (a limit)

**Found by** a reading of the journal, by a model.

**How it shows.** If the archive is then pruned to that backup, the server reports a gap until the next one.

**Why it stays.** The manifest and the server's note are on two machines, so a kill can always fall between them. In the other order, or by inferring a backup
from what was pruned, health would be good with no backup that restores. A false alarm after a command that did not succeed is the safe side.
It stands in the manual's limits.

**Test.** `Machine.killed_backup_is_not_noted.*` holds that such a backup restores, and that the next one ends the alarm.
