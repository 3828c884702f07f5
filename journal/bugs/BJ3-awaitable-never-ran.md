# BJ3: `update` of a function that returned an awaitable wrote nothing

**Found by** an independent test of the Python package, by a model.

**How it showed.** `db.update(f)` returned without an error, though the work was in the `__await__` of what `f` returned,
and never ran. `view` did the same.

**Cause.** The check of E12 knew the interpreter's own three types, and no other class that behaves like them.

**Fix.** It goes by behaviour: any awaitable, and any iterator with `throw` or `athrow`, is refused.

**Test.** `test_bj3_so_is_one_whose_result_only_behaves_like_theirs`, which failed without the fix.

**Cost.** A function that has done its work and returns a future is refused too.

**Not covered.** A `map`, a closure or a context manager may also hold work for later, but cannot be told from a plain
result. Using the transaction through one raises `Misuse`.
