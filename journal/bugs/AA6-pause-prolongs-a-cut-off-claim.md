# AA6: a client that was paused and cut off kept its claim for 13 s

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** News reached a paused client's socket, and then all packets to it were dropped. It resumed 5 s later.
Its claim was free after 13 s, where 10 are promised.

**Cause.** The lease runs from when the client last heard the server, and the library took that for when it read the bytes.

**Fix.** It asks the kernel when the last byte came (`TCP_INFO`).

**Test.** `Link.AA6DatesBytesByWhenTheyCame` failed before the fix. The script was rerun, and gives 7.7 s.

**Cost.** A system call after a read, about 50 times a second at most, unless it is reading a backlog. A lease may end
20 ms sooner.

**What it cannot see.** Bytes that a relay, or the host of a paused virtual machine, holds back count from when they are
delivered, as on any slow link. The kernel's clock for this also stops while the machine is suspended.
