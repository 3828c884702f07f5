# XA7: a lost claim no longer saw a `drop_file`

**Found by** an independent test by a model, of the fix for [VK12](VK12-history-blames-a-drop.md), which caused it. It was never released.

**How it showed.** A claim was lost, and a colleague dropped the object's file. A save that revived the object committed its old draft with no `ClaimLost`.

**Cause.** The server leaves the list of a drop's objects out of what it tells clients, but kept the flag that says that such a list follows. The library then took the drop to cover no object.

**Fix.** Without the list, the item is sent as one for the whole page.

**Test.** `LostClaim.StopsASaveThatWouldUndoAnothersDrop` fails without it. **Cost.** None.
