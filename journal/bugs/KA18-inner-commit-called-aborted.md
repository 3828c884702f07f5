# KA18: the id of an `OutcomeUnknown` hid an inner commit

**Found by** an independent test of the manual's caveats, by a model.

**How it showed.** An update's function made an update of its own, whose commit was not answered. The error's id was aborted, so the program ran it all again, and took the stock twice.

**Cause.** R9's fix put the outer update's id in the error, because the inner id had said "committed" of outer work that was not saved. Neither id is true of both.

**Fix.** The outer update throws `Misuse`, since the guide says to catch the error inside the function. It has no id to ask about, and its message names the inner one.
In Python its `__cause__` is the inner `OutcomeUnknown`.

**Tests.** R9's three tests, in C++, C and Python, asserted the outer id. They now assert that no id is given. Those in C++ and Python were seen to fail before.

**Cost.** A program that caught `OutcomeUnknown` only outside the outer update no longer catches this.
