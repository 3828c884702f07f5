# With only `add`, good saves were denied when the total was busy

**Found by** an independent test by a model.

**How it showed.** 2 to 4% of a subcontractor's saves failed with "may not read the file totals". The other way round, an add to a large object from `begin()` got `Conflict` for ever.

**Cause.** The server answered an add to a large object with a conflict, which means "read it and write the sum". A library that may not read could not tell that from any other conflict, and guessed after three reruns.

**Fix.** The server answers `Denied` if the account may not write, or `Corrupt` for a damaged page. The guess is gone, which needs the new library.

**Tests.** `LimitedCalls.AnAddStaysAnAddHoweverOftenItLoses` and `AnAddToALargeObjectIsDeniedAtOnce` fail without the fix.

**Cost.** Against a server of 0.5.0, the new library's add to a large object that it may not read is rerun until its timeout.
