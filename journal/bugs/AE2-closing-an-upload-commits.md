# AE2: closing an upload that had been published took a commit

**Found by** a model's reading of the code, and then shown by its test.

**How it showed.** On a busy disk, closing 3,000 published uploads, of which 952 had records, took 37 s. Python's
`close()` of a connection closes each in turn.

**Cause.** The update that discards a record committed even when it found none, and that waits for the log.

**Fix.** It aborts instead. An upload that was not published still takes one commit to discard.

**Test.** `ManyUploads.AE2*`. **Cost.** None.
