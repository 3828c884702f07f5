# A power cut brought back a trimmed volume of the trail

**Found by** seed 276000912 with `--archive`.

**How it showed.** The trail reported damage among entries that it had trimmed.

**Cause.** Removals were not forced, so a power cut could undo an earlier one and keep a later one. That was read from the code and shown by the test. The seed was not run again, since later changes have moved it.

**Fix.** The folder is forced after each volume that is trimmed.

**Test.** `StoredTrail.APowerCutWhileItIsTrimmedLeavesNoGap`. **Cost.** One flush for each such volume.
