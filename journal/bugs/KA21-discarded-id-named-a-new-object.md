# KA21: an id of a discarded history could name a new object

**Found by** a model's reading of the manual, which gave the odds.

**How it showed.** With two restores made to draw the same random numbers, an id from the first named an object of the second.

**Cause.** Each restore placed its ids at random, though the archive shows where the other histories' are.

**Fix.** A restore reads the extents in the newest file of each history of the database. In an extent that it has, it goes on past the highest serial of
any of them. For new extents and files it draws its origin again until that is 33 million from theirs.

Taking over the discarded extents, as if their transactions had aborted, was rejected: two histories may give one extent to different files.

**Cost.** A restore reads one file of each history once more.

**What remains.** There is room for about 45 origins that far apart, after which it takes the farthest that it draws. Without the archive, and for an
adoption or a load, the odds are as before.

**Test.** `Machine.discarded_ids.two_restores_draw_alike`.

**Not chosen.** Mixing the clock into the draw would pass the expected failure, and leave the odds as they are. Two restores with no archive share only the backup, which may be a copy.
