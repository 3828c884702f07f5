# NF9: a dump was silent about what is set aside

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `lost --erase` the sector read again, and `dump` exited with 0 without its objects.

**Cause.** Only `backup` asked.

**Fix.** Both ask, through one function.

**Test.** `Machine.dump_beside_what_is_aside.*`, which was the expected failure.

**Cost.** One request. Only an administrator is told that something can be put back, so others get the message with exit 0.
