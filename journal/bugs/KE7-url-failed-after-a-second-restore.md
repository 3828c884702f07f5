# KE7: a URL from after one restore failed after a second

**Found by** an independent test of restored accounts, by a model.

**How it showed.** A backup was restored, and the URL that `strake url` printed was handed out. After the same backup was restored again, that URL got `Denied`.

**Cause.** Each restore gives every account one more secret. The second restore took revocations and keys from the first one's history, but not its secrets' hashes.

**Fix.** It takes those too, for an account with the same salt, from each later history that ends with the restored server's key. A later `rekey` still ends them.

**What remains.** Without the archive a restore has nothing from after its backup, so it cannot know such a URL.

**Test.** `LaterHistory.KE7*`.
