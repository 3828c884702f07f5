# A late add to an id that was never given threw the wrong error

**Found by** an independent test of adds, by a model, before any release had it.

**How it showed.** After adds to four pages, one to an id that no object has had made the commit throw `Misuse`, about redo. The manual promises `NotFound`. Nothing was saved.

**Cause.** Past four pages the client does not look at the object, so the id met the server's check for malformed redo.

**Fix.** The server first refuses adds to ids that it has not handed out, or that lie in the library's own files, with `NotFound`.

**Test.** `AddRules.OneToAnIdThatNoObjectHasHadIsNotFoundHoweverManyCameBefore`, which failed without the fix.
