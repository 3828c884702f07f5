# L6: the system's OpenSSL settings prevented connections

**Found by** an earlier independent test, by a model.

**How it showed.** With TLS capped at 1.2, or without ed25519, the handshake failed.

**Cause.** A new context takes the system's settings, and only some were replaced.

**Fix.** Both ends use a library context of their own, and set the versions, signatures and security level too.

**Test.** `Machine.openssl_settings.*`, which are the row's steps, and failed without the fix.

**Cost.** TLS uses OpenSSL's default provider, even where the system's settings choose another.
