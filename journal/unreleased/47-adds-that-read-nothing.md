# Adds that read nothing

**Problem.** Twenty editors 30 ms away did 572 edits a second, and 6 once each edit also rewrote one
total. The total's lock is held across a round trip, so they take turns.

An add is now a redo record, under a lock that adders share. With it they do 560 a second, 98% of the
rate with no total (`strake-bench paths contested`, one run).

## The lock

A new mode would have doubled the table of modes, and each rule about writers would have needed a
twin. A lock instead names which of its written objects it only adds to. Just the test of two writes
against each other looks at that, so certification, queues and deadlocks treat an adder as a writer.

Two certified adders enter the log in either order, and a client hears of the other's add before or
after its own. So its own add makes the object unknown in its cache.

## Large objects

The server knows only stubs, whose bytes are elsewhere. An add that did nothing to a stub would lose
a sum in silence, and any rewrite can make an object a stub.

| Option, none built but the last | Against it |
|---|---|
| Lock by a fetch, and look at the object | A second round trip, which halves the rate |
| The server reads the page at commit | A commit reads no page, and would need a way to wait for one |
| A guard object on each page, which adders read and converters write | It changes users' pages, and converters would conflict |
| The client names a state in which the object was plain; the server remembers recent stubs | A `Conflict` when the object has just become large, or after 65,536 other stubs have been written since the session's last add to it |

The first add of a session looks through a view. Each commit then moves the state forward, so a busy
adder never looks again.

## What it does not do

- Reading a total after adding to it turns the add into a write, which keeps other adders out.
- A claim keeps a digest of its object, so an add under one's own claim reads and writes. If the claim
  is taken between the add and the commit, the commit gets `Conflict` and the rerun does that.

## How it is checked

The simulator's totals lie among its other objects, and are scanned, watched, rolled back, rewritten
and sometimes made large. Their value in the history is the number itself, so an add that is lost or
applied twice is a read that fits no state.
