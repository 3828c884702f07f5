# Copies spread one disk's rot to every member

**Found by** the simulator, in about one cluster seed of 900, and for a revision's pages by an independent test, by a model. It was never released.

**How it showed.** A page or a file of receipts rotted on one member, and nobody read it. The others then took copies from that member, one at a time and by the manual.
The page was lost for good, or a commit's number was.

**Cause.** A copy is made byte for byte. Its source checked only what a start would read: the journal and the log.

**Fix.** The source first reads its whole store, and mends it from the others, while the receiver still has its own files.

| Not chosen | Why |
|---|---|
| The receiver scrubs after the copy | Two members have the rot until it has, and the receiver's good copy is gone |
| Check each slab as it is sent | No second read, but the receiver's good copy is gone by then |
| Refuse a copy that has damage | One bad page would keep a cluster from ever becoming whole |

A member that has restarted and is behind is not trusted, so at first the receiver was never asked. One of the next 17,000 cluster seeds showed that. A request now names each commit's epoch, and any member may answer it.
A page is still lost if it rots on the only member that has its newest version.

**Cost.** The source reads its pages twice, so a copy begins later by the time of one `verify`.

**Beside it,** a reader got `Corrupt`, which is final, if no other member answered within 2 s, or if none had been heard just after a takeover. That is now `Unavailable`, so it is rerun.

**Tests.** `UnnoticedRot.InPagesIsNotSpreadByCopies`, `IsRepairedFromTheStoreThatACopyIsAboutToReplace`, `InReceiptsIsNotSpreadByCopies` and `RottedPages.AreOnlyUnavailableWhileNoOtherMemberAnswers` fail without it.
