# KD12: the last standby waited for room that only going on could make

**Found by** a reading of journal 57, and repeated on real servers, both by models.

**How it showed.** With two in sync and the standby's disk nearly full, a commit of 9 MB was never answered, nor any after it.

**Cause.** The primary admitted it on the standby's word. Partway through, the standby's own check said "later", although its log had 78 MB free.
The last standby overrode only "full". The unfinished commit's parts cannot be folded, so nothing changed.

**Fix.** The last standby takes any group that fits its log, whatever the check says. Its offer of room is then nil, so later commits get `StorageFull`.

**Test.** `Cluster.full_standby.as_the_last_it_leaves_no_commit_unanswered`. Without the fix it fails in about two runs of three.

**Cost.** None.

**Beside it,** another standby could say "later" for good, and the status called it behind. After 3 s on a cramped disk it now says that the disk is full.

**A wrong guess.** The standby might shorten its log after offering it. The trace showed no such thing, but nothing forbids it, and the same hang would follow.
