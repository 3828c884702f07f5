# T1 and T2: on a slow link, some calls still time out

**Open.** No fix has been tried yet. Both are gaps in R5's fix.

**Found by** an independent test of the fixes to the clients, by a model.

| Case | Cause |
|---|---|
| T1: at 48 kbit/s, `watch` behind another thread's save throws `Unavailable` | `Watcher` waits for a fixed deadline, which ignores the link's headway |
| T2: at 33 kbit/s with a timeout of 4 s or less, `held()` gives a healthy claim away, and a save can throw `OutcomeUnknown`. At 5 s it passes | From reading: no receipt comes for the first 16 KiB, and a message that is wholly in the window counts no headway |
| At 33 kbit/s, reading 200 KB throws `Unavailable` after 30 s | The timeout runs while a reply arrives |

No committed data is lost. From reading, `Client::insist` and `Client::claim` also keep their first deadline after a wait
has been extended.

**Tests.** `Known.T1_slow_link_times_out.*`.
