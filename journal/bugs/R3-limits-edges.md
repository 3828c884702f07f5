# R3: limits were not where the manual put them

**Found by** an independent test of the clients, by a model.

1. One claim of exactly 200,000 objects was refused, because of `>=` for `>`. Fixed; `WriteLimit.R3...` fails without
   the fix.
2. An object over 2 KB counts more than 16 bytes, for its stub and its chunks. The manual now gives the sums.
3. **Open.** Uploads of up to 2 KB count towards a transaction's 128 MiB. Sending each ahead, as larger ones are, would
   take a commit, a page and a claim each, and so refuse 200,000 tiny uploads that fit now. No fix was tried.
4. **Open.** An upload claims its record, so it fails on a connection that has claimed 200,000 scattered objects. The
   server would have to tell the library's claims from the user's. No fix was tried.

`R3_uploads_use_up_limits` shows both. Nothing is lost in any of these.
