# VK22: an invitation got the keys with no record

**Found by** an independent review by a model, by reading.

**How it showed.** For its hour, an invitation could fetch the keys from a whole cluster without making a member, and no log said so.

**Cause.** An invitation is stored nowhere, so that any member can judge it while nobody serves. Its use was not checked against the cluster's state.

**Fix.** A member refuses it the keys while it hears all three members, and logs each refusal and each time that it gives them.

**Test.** `MembersRights.AnInvitationGetsTheKeysOnlyWhileAMemberIsMissing` checks the rule. No test sends such a request to a real member, since no command does.

**Cost.** None. **Still open:** within its hour it works again whenever a member is missing. Single use needs state that all members agree on, even with no quorum.
