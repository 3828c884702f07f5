# AP2: saves that carried uploads aborted each other

**Found by** an independent test of AB1's fix, by a model. That fix caused it.

**How it showed.** Six clients each saved 128 MiB of uploads and 100 MiB of writes at once. Nothing committed for 50 s,
and four of them got `Unavailable`.

**Cause.** Room was taken back from any session that had more than a quarter of it. That used to be a whole commit. Now
one commit can be half, so the one nearest its end was always the victim.

**Fix.** The rule applies only to a session with several commits on their way.

**Test.** `Uploads.AP2*` fails without the fix. The first script holds: all six are saved, some after four runs.

**Cost.** Two commits of the largest size can fill the room for as long as they keep pace, where it took four.
