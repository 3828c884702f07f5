# L5: a crash on connecting from a static destructor

**Found by** an earlier independent test, by a model.

**How it showed.** A host that had used OpenSSL first got a segmentation fault.

**Cause.** Only OpenSSL's first user can turn off its clean-up at exit.

**Fix.** `OpenSslUse` is held around each use of OpenSSL's shared state. The clean-up waits for it, and later uses throw.

**Test.** `Machine.connect_at_exit.from_a_static_destructor`, which is the row's steps, and failed without the fix.

**Cost.** A shared lock for each step of a handshake.
