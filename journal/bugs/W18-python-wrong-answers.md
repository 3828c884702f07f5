# W18: three wrong answers in Python

**Found by** an earlier independent test of the Python package, by a model.

| | How it showed | Cause | Fix |
|---|---|---|---|
| a | On 3.14, a scan's entry was not found in a set of equal tuples | Entries were allocated by hand, which leaves a tuple's cached hash unset | Tuple's own constructor makes them. CI runs the oldest and newest Python |
| b | A handler that raised lost a watch's news, or hid a commit's id | The call's result was dropped for the exception | A watch keeps news until it has been returned. A call that has committed runs pending handlers itself, and gives their exception the id |
| c | `watch(file)`, or `scan` of a stored index id, used another thing of that number | Only indexes had a type, and it does not survive JSON | `FileId` is a type too. `scan` looks a plain number up, and refuses one that is both |

The fixes were carried over from the unreleased work, without its new calls. Marking an index's number
with a high bit would survive JSON, but would no longer equal the number in C++, in dumps or in what
programs have stored.

**Tests.** `test_w18_*` in `tests/python`. Those of (b) and (c) failed on the release. That of (a) can fail
only on 3.14 or later, under `scripts/test-pythons`.

**What remains.** Python itself may run a handler in the instant after any call returns, before its
result is assigned. No extension can close that gap.

**Cost.** `scan` of a plain number reads the list of indexes. A stored file id that is also an index's
number now raises `Misuse`, until it is wrapped in `FileId`. CI takes about two minutes more.
