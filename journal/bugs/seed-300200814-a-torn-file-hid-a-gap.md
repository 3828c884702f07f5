# A torn file before a gap was called damage

**Found by** seed 300200814 with `--archive`, while format 7 was being written. Later changes make it draw differently.

**How it showed.** `verify` and a restore said that a file was damaged and to use another copy. The archive really had a gap there, which the server had reported.

**Cause.** A power cut tore an unconfirmed write. Reads then failed, so a backup passed that file unread, after its log had been let go. With a gap before the next file, a reader cannot tell such a tear from damage.

**Fix.** It names the missing commits first, and the possible damage second.

**Test.** `ArchiveFailures.ATornFileThatWasPassedUnreadBeforeAGapIsReportedAsThatGap`. **Cost.** None.
