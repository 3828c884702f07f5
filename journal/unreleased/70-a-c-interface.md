# A C interface

**Problem.** Plug-ins in C#, Java and Rust each needed a C++ shim, and each shim had to rerun
transactions and settle lost acknowledgements again. The layer had to stay thin: it uses only the
public C++ interface, so it cannot differ from it.

| Choice | Chosen | Set aside, unbuilt |
|---|---|---|
| Handles | A slot's number and a serial, checked at each call | Pointers. A garbage collector closes late, twice and from other threads, and a dangling pointer cannot be detected without reading freed memory. |
| Details of an error | One record for each thread, in fixed buffers | An error object for each call, which adds an argument and a free to every one. Strings in the record: the main thread's are destroyed before `atexit` handlers run, and those may save. |
| A callback's failure | Its code becomes an exception inside the C++ loop | A second loop in C, which would have had to know when a swallowed conflict counts |
| Structs that grow | A leading `size`, with zero as each default; the library's own by pointer | A setter for each option, which triples the functions that a binding declares |
| Names and indexes | Separate functions | Index zero for names. A lookup gives zero for an index that does not exist, so its keys would have gone silently among the names. |
| Scans | Closed with their transaction | Closed only by hand: every early return from a callback would leak one for each rerun |

Transactions and scans are looked up without a lock, since reads go through them. Other handles are
held for the length of a call, so that closing a database from a finalizer or from its own callback
is safe.

A thread that exits inside a callback, as Python's daemon threads do, unwinds through the library.
The boundary lets that pass, because catching it ends the process.

**What it cannot detect** is two threads in one transaction at once. That would take an atomic
exchange in each read.

## What it costs

The thread's CPU time, as the best of nine passes over 50,000 cached objects of 100 bytes and their
keys, at `-O1` on a busy machine:

| Nanoseconds | C++ | C |
|---|---|---|
| A read | 15 | 22 |
| A lookup | 212 | 225 |
| A step of a file's scan | 16 | 19 |
| A step of an index's scan, forwards and in reverse | 87, 90 | 93, 97 |
| An empty view | 434 | 415 |
| A read that finds nothing | 2,100 | 3,200 |

The same run showed that a scan for one key's prefix took 8.8 us in either language, because it sorted
its whole leaf. Gathering only the wanted keys made that about 3 us. The rest is the pass over the leaf,
whose keys lie in order of hash.
