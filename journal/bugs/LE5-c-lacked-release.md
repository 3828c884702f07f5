# LE5: C could not release a claim, and cut labels short

**Found by** a reading of the bindings, by a model.

**How it showed.** Closing a claim left its check to later claims, and C had no other way to end it. A label from C++ or Python ended at its first NUL.

**Cause.** The call was missing, and C has labels as plain strings.

**Fix.** `strake_claim_release`. C is given each NUL of a label as `\x00`. Refusing such labels would have left those that are stored.

**Test.** `CCalls.LE5*`.

**Cost.** None.
