# AF9: the packages named a mail address that does not exist

**Found by** reading, by a model. M7's fix added it for `lintian`, and was never released.

**Fix.** The packages name the project alone, as 0.1 did.

**Test.** None. `dpkg-parsechangelog` reads the changelog, and the packages' test passes.

**Cost.** The field `Maintainer` lacks the address that Debian's policy asks for, until the project has one.
