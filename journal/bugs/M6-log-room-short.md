# M6: a group could write a block more than it had reserved

**Found by** an earlier independent test, by a model.

**How it showed.** For one size of redo in each 4,096, the group took a block more than `room_for` gave.

**Cause.** A record's overhead was counted by hand as 48 bytes. It is 49.

**Fix.** It is taken from the encoder, and the writer asserts that each group fits its room.

**Tests.** `StoreLogEnd.M6NoGroupOutgrowsTheRoomReservedForIt` commits each size around the edge, which includes the
first case. With a byte less, it breaks the assertion.

**Why the simulator missed it.** Nothing compared the two, and other slack hid the block.

**Cost.** None.
