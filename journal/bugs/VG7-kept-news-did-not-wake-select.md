# News that a signal had put by did not wake `select`

**Found by** an independent test by a model.

**How it showed.** A handler raised during Python's `watch.next()`. The news was kept, but the descriptor stayed unreadable until a later commit.

**Cause.** The binding kept the news in a queue of its own, which the bell did not know.

**Fix.** The binding gives it back to the watch, and its queue is gone.

**Test.** `LateSignals.test_news_that_is_kept_makes_the_descriptor_readable`, which failed without the fix.

**Cost.** None.
