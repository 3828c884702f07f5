# A lost claim stopped protecting once the program let go of it

**Found by** a reading of the manual by a model (VK2), which listed it as a caveat.

**How it showed.** Ana read a part inside `with db.claim(part)`. The server restarted, and Ben changed the part. She saved after the block, over his work, and nobody was told.

**Cause.** Releasing a claim ended its check, and so did destroying it with no newer claim.

**Fix.** The object is now *left*: it is still checked, for the changes from before then. [Journal 310](../310-a-claim-that-is-let-go.md) has the rule and the options.

**Tests.** `LetGoClaim.*`. Nine of its eleven failed without the fix. The other two guard against refusing too much.

**Cost.** See journal 310.
