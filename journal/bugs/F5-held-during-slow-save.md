# F5: `held()` gave a healthy claim away during a slow save

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** One thread saved 1.4 MB over 800 kbit/s with a timeout of 5 s, and another called `held()`. It
returned false and released the claim, although the session never ended.

**Cause.** W3's fix asks the server, and gave up after one timeout. The question queued behind the commit's parts.

**Fix.** It waits for as long as earlier requests keep being answered. Once the timeout has passed, any answer will do.
Signs of life would be quicker, but they do not show when the server last had the session.

**Tests.** `LostClaim.F5...` failed before the fix. The script was rerun, and holds.

**Cost.** On a slow link, `held()` and `release()` wait for what is queued before them, which may exceed the timeout.
