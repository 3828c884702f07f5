# Cancelling in C

**Problem.** The C interface is that of [02f84ef](unreleased/70-a-c-interface.md), whose entry has the choice of handles,
errors and structs. An independent test, by a model, found that nothing could end one of its waits (CB8). A blocked view returned
37 s after `strake_close`. With the server frozen, closing a claim took 7 s and an upload 30 s. A plug-in that is being unloaded
cannot wait that long.

The library already gives up at any wait if its link says that the thread is interrupted, as Python's does for Ctrl-C. So the
question was only what a C caller says, and to what.

| Option | Outcome |
|---|---|
| `strake_cancel(db)`, for the calls that are running | Not built. It misses a call that is about to begin, it hits other threads' calls, and `strake_connect` has no handle yet. |
| A token in each call's arguments | Not built. It changes fifty signatures, and a binding must carry it into every callback. |
| **Closing cancels; a thread may also obey a token** | Chosen. A closed handle stays closed, so there is no race with the start of a call. It maps on to .NET's `CancellationToken` in ten lines. |

**Closing a handle that is in use** was undefined for transactions, which were looked up with no lock. That is just what a Cancel button
does. Now each call pins its handles with one atomic word, and the last pin ends the resource. The same word tells when two threads
are in one transaction, which was undetected. A global lock for this, as the other handles had, would have made all reading threads share a cache line.

**Closing waits 0.25 s at most.** With no wait at all, a program that releases a claim and then tells a colleague's process to write
would meet its own claim.

## What it costs

The thread's CPU time, as the best of 15 passes over 50,000 cached objects of 100 bytes, on a busy machine:

| Nanoseconds | C++ | C |
|---|---|---|
| A read | 12 | 39 |
| A lookup | 164 | 192 |
| A step of a file's scan | 24 | 59 |
| An empty view | 374 | 562 |

Without pins a call cost 3-13 ns more than in C++, on another day. A cached read stays under T13's 50 ns.
