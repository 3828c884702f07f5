# L7: TLS keys were never updated

**Found by** an earlier independent review, by a model, from reading.

**How it showed.** It did not. A full backup passes the 362 GiB that RFC 8446, 5.5 allows one AES-GCM key.

**Cause.** OpenSSL updates a key only when it is asked to.

**Fix.** Each sender updates its key every 2^23 records, which is at most 128 GiB.

**Test.** `Tls.KeysAreUpdatedBeforeTheyWearOut` lowers that to 10 records, and counts the updates that a plain OpenSSL peer
gets. It failed without the call. No run carried 128 GiB.

**Cost.** None.
