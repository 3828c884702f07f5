# Errors that may pass, and other faults of the store

## A read error in the cleaner

It stopped the server, and did so again after each start.

| Option | Against it |
|---|---|
| Treat it as a failed checksum, and fold a remnant at once | A loose cable would lose every page folded meanwhile, for good |
| Never give the page up | The log is folded in order, so one sector would stop all commits |
| Try each second, and give up when commits would wait | Built (265fce3) and removed. Under load, an error of one second lost a page |
| **Report it, try each second, and give up after a minute** | Chosen. Nothing is given up unless another read of the file succeeds |

The report is what has another member mend the page. Compaction leaves an unreadable image where it is.

## A start with too little memory

Redo that did not fit was already left in the log, but each change still took 64 bytes, and each page a chain.
Refusing such a start would strand a database that has moved to a smaller machine. So recovery folds as it goes,
into slabs that no checkpoint names. It writes no checkpoint, so a start that is later refused has lost nothing.
For the same reason it cannot reuse slabs, and on a full disk it passes the bound rather than fail.

## Scrubbing what is not a page

Damage there was found by the next start, which is when memory no longer has a good copy. Nothing is mended in
place, except for a copy of the root. The journal is replaced by a whole checkpoint, and the log is folded and
passed. So the remedy does not depend on how much is damaged.

Not scrubbed: `state/log-end`, and log that only snapshots or absent members keep. No start needs that log.

## Whose snapshot expires

The oldest did, so an account with many staggered views could end another's design check.

Counting holders in each snapshot would cost every view two atomic operations. Instead the core lists the views
once a second, and only while there are several accounts and old versions are past a quarter of their limit. Each
old version already belongs to the last state that sees it. That never charges an account more than it would keep
alone. A state that two accounts view is charged to the one that keeps less, or a greedy account could get
another's state expired by viewing it too.

## A whole block of the last group

Parity mends 512 bytes ([29](29-a-log-that-keeps-its-end.md)), and a drive with 4 KiB sectors loses more at once.

| A force of | p50, µs, in 3,000 turns |
|---|---|
| 4 KiB, and 8 | 166, and 167 |
| 28 KiB, and 32 | 178, and 178 |

So a parity block would not slow a force. It would add 3.5 KB to each group: about 12% more log at the peak of
`yard`, and twice as much for a lone small commit. **It is not built, and should be.** The layout carries over
with a sector of 4,096 bytes. But every group then has two blocks, which changes the reserves for a full disk.
And a group torn by an ordinary power cut would often be mended, so the start should write its lost block back.
