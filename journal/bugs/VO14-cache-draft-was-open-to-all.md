# The cache's draft was readable by all for a moment

**Found by** an independent test by a model.

**How it showed.** In a folder that others could enter, whoever opened the draft before its `chmod` could read all that was then written.

**Cause.** `std::ofstream` cannot create a file with a mode.

**Fix.** The draft is created private, and no child process inherits it.

**Test.** `CacheFolderTest.test_the_file_is_private_from_its_creation`, which failed without the fix.

**Cost.** None.
