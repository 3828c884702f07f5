# GnuTLS put each connection's keys in the server's log

**Found by** an independent test by a model.

**How it showed.** With `GNUTLS_DEBUG_LEVEL=9` in the server's environment, the log had both ends' keys.

**Cause.** GnuTLS reads that variable as it starts.

**Fix.** The server sets the level to zero before it makes any key or session.

**Test.** `Machine.openssl_settings.gnutls_with_its_debugging_on`, which fails without the fix.
