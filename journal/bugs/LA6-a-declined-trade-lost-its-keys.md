# A trade that the server declined lost its keys

**Found by** an independent test of indexes, by a model. It is in 0.3.0.

**How it showed.** Write skew: two updates each found the other's key absent, bound their own, and both committed. With one key, the second got `Corrupt`.

**Cause.** [An earlier fix](trades-passed-a-certifier.md) had the server ignore a trade that would pass a drop of the index, and keep the header locked instead.
The client had forgotten the keys by then. If the drop failed, the client's next trade in that leaf freed the header, and nothing guarded the first keys.

**Fix.** A trade has no third outcome any more. The server notes its keys whatever locks it finds, or else overrules the update. The argument is now short:

1. While the header is locked, the key can go only into this leaf, where its bucket is locked.
2. The header's lock goes only in a trade, which names every key found absent since the last. The client sends it without letting go of its mutex, so no read of the header comes between.
3. Every trade's keys stay noted until the update ends.
4. A commit that was searched before the trade can add the key elsewhere only by writing the header, and that one is searched again.

Removing trades was weighed: it would bring back U5, where imports defeat each other. Noting the keys and still keeping the header was too: a later trade with no keys would then have freed it, with the tree's existence unlocked.

**Test.** `K2.AKeyIsNotForgottenWhenItsTradeMeetsADropThatFails`, which failed without the fix.

**Cost.** An update whose trade meets a wide drop of its index between two slices is overruled at once, even if that drop then fails.
