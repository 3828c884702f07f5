# MD2, MD3, MD7: a lost claim's check ended too soon, or too late

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** A save that was refused ended the check for good. A keeper thread's `claim = db.claim(...)` and read excused the editor's draft. And after one task
had merged, other tasks' saves were still refused.

**Cause.** The check was ended while checking, and whoever dropped a claim became its thread.

**Fix.** The check ends when the save has committed. A claim keeps the thread that took it, and after a merge only that thread's saves stay checked. A read of no bytes
does not count. The error names the threads that may read: a third one still cannot, since a thread that only redraws would then excuse every draft.

**Test.** `ClaimAgain.MD*`. The older tests of telling and heirs now read before each refusal, so that only their own rule can cause it.

**Cost.** None.
