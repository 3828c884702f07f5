# AP3: `held()` does not return while other threads keep a slow link busy

**Found by** an independent test of recent fixes, by a model. It is open, and no fix has been tried.

**How it showed.** On a link of 512 kbit/s, four threads read objects of 400 KB and a fifth called `held()`. It had not returned
after 90 s, with a timeout of 10 s and one healthy session. It came in with the fix of AK2.

**Cause,** as the tester read it from the code. In `Client::holds`, an answer that took over 5 s resets `answers` to 0, even
past `until`. While over 5 s of replies are queued, every ping is that old, so the loop has no end.

**Test.** `Known.AP3_held_never_returns`.
