# M8: `load` refused a very large number in an unknown member

**Found by** an earlier independent test, by a model.

**How it showed.** A line with `"note":1e400` exited 21, though unknown members are to make no difference.

**Cause.** The JSON parser refuses a whole line for a number that it cannot hold.

**Fix.** After that error only, such numbers become -1, which no known member accepts, and the line is parsed again.

**Test.** `Machine.large_numbers.in_an_unknown_member`, which is the row's steps, and failed without the fix. The tests of
`Dump` add nested, malformed and known members.

**Cost.** None.
