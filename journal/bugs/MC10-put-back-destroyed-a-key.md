# MC10: `lost --put-back` destroyed a key that nobody had unbound

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A user bound a key with the same 32-bit hash as a lost one. The lost one was called "unbound since", and its page was freed.

**Cause.** The server notes which buckets were written, not which keys.

**Fix.** If the bucket holds another key, the lost one is left aside. If the other key has been unbound again too, no stored byte tells the two apart, and the lost key
is only printed with its value.

**Test.** `Machine.put_back_shared_hash.*`, which failed before.

**Cost.** None.
