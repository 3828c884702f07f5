# An expiry with a leading zero was read as octal

**Found by** an independent test by a model.

**How it showed.** `strake revision create --expires-after 030d` dropped the revision after 24 days.

**Cause.** That option alone lacked the check that makes the command's whole numbers decimal.

**Fix.** It has the check.

**Test.** `AdministratorsDay.AnExpiryWithALeadingZeroIsDecimal`, which fails without the fix.
