# An add after `drop_file` made the commit throw an internal exception

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** An update dropped a file, and added to one of its objects that had been erased earlier. The commit threw `Malformed`, which is no `strake::Error`. Nothing was saved.

**Cause.** The connection remembered the object's size, so the add went unread onto a page whose redo began by clearing it. No add may follow that.

**Fix.** Such a page's redo only erases its objects one by one. The server then answers `NotFound`.

**Test.** `AddRules.OneToAnErasedObjectOfADroppedFileIsNotFound`, which failed without the fix.

**Cost.** None.
