# X3: an upload that was known to be damaged replaced a good object

**Found by** an independent test of the fixes for damage, by a model, which reran O4's script.

**Cause.** Publishing copies a list of chunks, which the server does not understand, so nothing compared it with the
known damage.

**Wrong guess.** I first left this as ordinary rot. But the server knew before the commit, and the good version was lost for nothing.

**Fix.** Before it publishes, the client asks whether the server has found any of those pages damaged. Rot that nobody
has met yet is still found only later.

**Test.** `DamagedUpload.X3IsNotPublishedOnceItsDamageIsKnown`. The first script failed before the fix, and holds.

**Cost.** A round trip for each upload of over 2 MiB, and a new request in the protocol.
