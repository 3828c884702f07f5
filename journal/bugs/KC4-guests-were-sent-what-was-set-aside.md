# KC4: any account was sent the objects that had been set aside

**Found by** a model's reading. It is in 0.3.0.

**How it showed.** `strake lost` with a read-only URL printed no bytes, but received 5,887 more once a set-aside page of 6 KB read again.
A raw `AskAside` gave the objects, which an administrator had erased.

**Cause.** The request had no check of role.

**Fix.** Only an administrator gets the objects. Others still learn whether the page reads, which is all that `strake lost` needs.

**Test.** `SetAside.KC4*`, which failed without the fix. It costs nothing.
