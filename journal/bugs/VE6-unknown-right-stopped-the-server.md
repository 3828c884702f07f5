# A grant of an unknown right stopped the server

**Found by** an independent test by a model, with an administrator's changed client.

**Cause.** The change was put into words before it was checked, and the lookup of the right's name threw.

**Fix.** It is checked first.

**Test.** `ForgedWrites.AGrantOfAnUnknownRightIsRefused`. **Cost.** None.
