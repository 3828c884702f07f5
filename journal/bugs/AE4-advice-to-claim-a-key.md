# AE4: a conflict over a key said "claim the object first"

**Found by** a model's reading of the code, and then shown by its test.

**Cause.** The server knows nothing of keys. The client put the key in place of the object, and kept the advice, though
keys cannot be claimed.

**Fix.** It drops the advice too.

**Test.** `KeyConflict.AE4*`. **Cost.** None.
