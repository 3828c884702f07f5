# Python waits in the link

## The problem

A cached read must take at most 0.5 µs, yet any read may wait for the server, and then other threads
must run and Ctrl-C must work. Letting go of the interpreter's lock around every call would let a
busy thread keep it for its 5 ms turn at each read.

## The choice

The client already waits in one place, `Link::wait`, so that it can be simulated. The binding wraps
the link. The first wait of a call lets go of the interpreter's lock, and every 50 ms it runs signal
handlers. A call that never waits never touches the lock.

When a handler raises, throwing from the wait would unwind through code that expects no exception
there, destructors among it. Instead the link says that the time is up. Every wait already has a
tested path for a timeout, and an interrupted commit comes out as `OutcomeUnknown` with its id.

## Copies, not views

A `memoryview` into the cache would have to pin its page, or be revoked at the transaction's end,
which Python cannot do while a script holds an export of it. Reads return `bytes`. For 200 bytes
that is tens of nanoseconds. For 64 MB it is ten times the C++ read; `read_into` avoids that copy.

## pybind11's dispatch

| `read` of 500 cached objects, on a busy machine | Each |
|---|---|
| Through pybind11 (d8edd6d) | 0.33 µs |
| As a plain `METH_O` method | 0.05 and 0.09 µs |

Only `read` and `find` are bound the second way.

## What a script could crash

pybind11 lets a script make an instance with no C++ object, through `__new__` or the base class.
Clearing `tp_new`, our first try, turned that into a null call, which a test caught. The classes now
have a `tp_new` that refuses. A daemon thread that wants the interpreter's lock during shutdown is
unwound through C++ frames; it is parked instead.
