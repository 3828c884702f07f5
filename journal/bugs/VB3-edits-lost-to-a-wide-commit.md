# Edits lost to a wide commit of other objects

**Found by** an independent test by a model (VB3). Release 0.4.0 did not have it.

**How it showed.** A batch changed one object on each of 6,000 pages that an editor had cached. About five of the editor's saves of other objects got `Conflict`.

**Cause.** Past 4,096 unseen notices a client is behind, and further ones name whole pages. Since notices are posted during the force, one commit could put a client behind before it had any chance to see them.

**Fix.** The notices of the widest commit in a client's queue count as one.

**Test.** `N3.OneWideCommitDoesNotPutAClientBehind`, which failed without the fix.

**Cost.** A queue can hold one more notice for each page that its client has cached. A second wide commit, before the client has seen the first, still names whole pages. So does one whose pages have very many copies ([Q6](Q6-long-turns.md)).
