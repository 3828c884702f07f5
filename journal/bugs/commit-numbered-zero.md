# `update_numbered` gave the number 0

**Found by** seed 204494, as soon as the random workload used the call, and before any release had it.

**How it showed.** The acknowledgement of a commit was lost, and a read of the server's receipts failed when the client asked how it had ended.
The call returned commit 0, though the commit was 14.

**Cause.** A verdict may lack its number. The call's result had no way to say so.

**Fix.** `Numbered::commit` is optional, as `Verdict::commit` is. The C interface gives zero for both, and says so.

**Test.** `PromptWatches.AnUpdateIsGivenNoNumberRatherThanAWrongOne`.

**Not taken.** Asking until the number comes. Receipts may be damaged for good, and the update has committed.
