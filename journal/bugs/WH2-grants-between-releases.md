# `strake grants` of 0.5.0 failed against a newer server

**Found by** an independent test by a model, of the fix of [VE4](VE4-accounts-replayed-for-each-use.md). No release had it.

**How it showed.** The commands for rights of one release got "bad message" from a server of the other.

**Cause.** That fix made `Grants` a class with `parse()`. Within such a class the codec leaves out each struct's count of added fields, so the reply changed. Stored data has no such counts.

**Fix.** The reply holds the plain struct again.

**Test.** `GrantsReply.IsAPlainStructAsInEarlierReleases` checks the reply's type. No test of the project runs the two releases together.

**Cost.** None.
