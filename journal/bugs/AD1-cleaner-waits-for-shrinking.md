# AD1: a cleaner spun while another shrank the page file

**Found by** `StoreModel` beyond its usual seeds, where it hung at 201 and 1,093. It was not seen on a real server.

**Cause.** A cleaner that needed the page file to grow forced it again and again until the shrinking ended. The test runs
one cleaner inside another's call of the disk, so that never came. Nor would it on a real server whose shrinking had
failed, which could then not exit.

**Fix.** The job gives up and is tried again later. That does not count as a lack of room.

**Test.** `StoreFaults.AD1*` failed without the fix.

**A wrong guess.** That only the test's nesting was to blame.

**Cost.** The pages of that one job are built twice.
