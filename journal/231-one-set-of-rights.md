# A transaction has one set of rights

**The problem.** In 0.5.0 an account's sessions shared one pointer to its present rights, and every step of every request followed it anew. The reasoning was that rights only grow
while a session is open, so a later look can only allow more. But allowing more is not harmless when an earlier step has already acted on a denial:
a lock was dropped ([VG1](bugs/VG1-grant-during-a-fetch.md), [VG2](bugs/VG2-denied-fetch-counted-as-locked.md)), or a file was passed over ([VG6](bugs/VG6-comparison-mixed-two-sets-of-rights.md)).
The fix had to be at the server, since libraries of 0.5.0 stay in use.

| Option | Why, or why not |
|---|---|
| Every change ends the account's sessions | Simplest, and one set for each session. But a grant to a group would cost all its members their claims and uploads, which the manual says it does not |
| Pin the rights in each update as it begins | The first plan, and wrong by itself. A connection's transactions share one cache. A later one fills it under the new rights, and the earlier one then reads from it, either with a lock that the server drops or with one that the library wrongly thinks it has. So such an update must be stopped anyway. It would also be denied what its account has just been granted |
| Take the lock even on a forbidden page | An account could then hold up the writers of files that it may not read, and learn their labels from its conflicts |
| Overrule every open update at a grant | Safe, but a script that grants to a group would make all its members' long updates lose, again and again |
| **Overrule only those that have been denied a lock** | Chosen. Any other has had no answer that the new rights would change, so it might as well have had them from the start. It needs one flag, and the existing way to overrule |

Views take no locks, so they simply keep the rights that they were anchored with. A view can still find in the cache a page that a later transaction has fetched. That is the page as of its snapshot, and its account may read it, so nothing is wrong.

The flag does not say what was denied, so a grant of something else overrules the update too. A set of pages would be exact, but an account could make it grow without bound, and the core would have to walk it.

**A page can change hands with no grant,** as when its extent is handed out. So a fetch also carries the pages whose locks it was denied, and those are never sent.

**Views of revisions** read on in the next session, and the server cannot tell that from a new view. Three things cover them:

1. At a loss, the session's last message fails them. That works with any library, if the message arrives.
2. The library returns a digest of the rights when it rejoins, and the server refuses if they differ.
3. For a library that sends no digest, the server refuses to go on with a comparison of all files that did not begin in this session. Every other request is denied aloud.

**What went.** `Access`, the shared and latched pointer, and the table of accounts in use.
