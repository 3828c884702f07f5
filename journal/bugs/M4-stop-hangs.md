# M4: a stopping server could wait for ever

**Found by** an earlier independent test, by a model.

**How it showed.** With a full pipe for its log, the server did not end after SIGTERM. Nor did it with a stalled disk.

**Cause.** Stopping joins threads, with no bound. The signal was taken on a thread that also reads files.

**Fix.** One deadline bounds them all, since killing the server loses nothing: 60 s from the start of a stop, and 10 s once
only the log is left to write. It exits with the code of whatever stopped it, or 18 if a stop that was asked for did not
finish. Signals have a thread of their own.

**Test.** `Machine.stopping.*`, which are the row's steps, and failed without the fix.

**Cost.** Two idle threads. A stop that would take over 60 s is cut short, and the next start recovers as after a crash.
