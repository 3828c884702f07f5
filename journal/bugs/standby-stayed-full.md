# A standby's disk counted as full for good

**Found by** the simulator, in one of 16,000 cluster seeds.

**How it showed.** A standby stayed out of sync with "its disk is full", with a terabyte free.

**Cause.** A refusal notes how much room there was, and the disk counts as full until there is more. This one came from a flag that maintenance had yet to clear, just after room
had returned. A single server forgets that at its next commit that grows, which hid it. A standby with room never makes that check.

**Fix.** A refusal notes nothing while such a flag is set, since the flag is itself reported.

**Test.** `StoreFullDisk.ARefusalJustAfterRoomReturnsDoesNotLeaveItFull` fails without it.
