# WF6: a full log disk let a commit be confirmed that a required archive never got

**Found by** an independent test by a model, for `archive-limit`. [That part](WF5-unflushed-end-confirmed-a-commit.md) was fixed first, and the rest was found by reading.

**How it showed.** A commit was in doubt while a required archive was away. Its log was let go, and the commit was confirmed once the archive had gone on past the gap.

**Cause.** Four places let that log go without asking whether the archive was required: a server whose log's disk was short, a start that had to fold before it had read its settings,
a command on the stopped server, and a standby.

**Fix.** One rule: log that a required archive lacks is never let go. A start and a command, which cannot know the setting, assume it, unless the archive is skipped.
Whatever needs that room gets `StorageFull`, and does not wait for ever.

**Tests.** `LogTail.AFullDiskRefusesCommitsRatherThanCostARequiredFollowerItsLog` and `LogTail.AStartThatMustFoldLetsNoLogGoBeforeItKnowsWhetherThatIsRequired` fail without it.

**Cost.** A required archive that shares a full disk with the log no longer gets room by losing its log. The operator must free some, or run `archive skip`.
