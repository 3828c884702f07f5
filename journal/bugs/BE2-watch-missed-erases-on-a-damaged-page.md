# BE2: a watch missed the objects that were erased from a damaged page

**Found by** an independent check of clients' records against the promises, by a model.

**How it showed.** `drop_file` or `strake lost --erase` erased the 35 objects of a damaged page. Watches heard of one.

**Cause.** Nobody knows what such a page held, so the commit clears it. Watches were told only of the serials that a commit names.

**Fix.** Such a clear is no longer followed by erases, as that of a sound page is. The server tells the two apart by that, and the
watches of the page and its file say `reread`.

**Test.** `W5.BE2AWatchRereads*` fails without the fix.

**Cost.** Those watchers read everything again.
