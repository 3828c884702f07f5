# Aborted updates use up page numbers (open)

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** One limited connection used 3.2 million of the 2³² page numbers in 20 s, with `reserve` and `abort`.

**Cause.** A page that was handed out and never written is not offered again while the server runs. A node's or a chunk's page never is.

**Not fixed.** These ways were thought through, and none was built.

| Way | Why not |
|---|---|
| Offer a session's oldest unwritten pages again, past some number | The server cannot tell this loop from an import that reserves all its ids first. That would get each page several times, and so pages of several times the size. Large objects stay open to the same loop |
| The library keeps an aborted update's pages, with their unused serials | It would help a looping program, and reruns of large updates. It does nothing against a changed client |
| Reuse the unwritten pages of nodes and chunks | A changed client can name their owners in a commit, at 12 bytes a page. An unchanged one can create and erase large objects |

So only a quota for each account, or reusing the pages of erased objects, closes the hole. The first is a feature, and the second a change of design.
