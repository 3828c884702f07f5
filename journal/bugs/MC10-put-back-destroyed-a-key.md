# MC10: `lost --put-back` destroyed a key that nobody had unbound

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A user bound a key with the same 32-bit hash as a lost one. The lost one was called "unbound since", and its page was freed.

**Cause.** The server notes which buckets were written, not which keys.

**Fix.** For each key that is stored on such a leaf, the server also notes a second, independent hash. A key counts as unbound only if both were noted, and is otherwise left aside.
The second goes into the list of touched serials, so neither the format nor the protocol changes.

**Wrong guess.** The first fix looked whether the bucket held another key. That missed one that had been unbound again.

**Tests.** `Machine.put_back_shared_hash.*`, which failed before.

**Cost.** The list may be twice as long. A key that was bound and unbound while 0.3.0 served is left aside too.
