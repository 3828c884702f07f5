# CA12 again: the machine's settings for OpenSSL stopped a cluster

**Found by** the script of [CA12](CA12-settings-of-libraries.md), run again before the release.

**How it showed.** With `fips=yes`, only the base provider, or security level 4, a member did not start. Without Ed25519 it never reached its etcd.

**Cause.** The client of etcd is built on Asio, which reads keys and makes its TLS context in OpenSSL's default library context.

**Fix.** This is the third bug of its kind, after L6 and CA12, and each came of one call that did not name the private context. So the
`strake` program now keeps OpenSSL from loading the settings at all. The library cannot do that to its host, and keeps its private context.

**Tests.** `Cluster.commands.the_machines_openssl_settings_do_not_matter`, which failed before. `Machine.openssl_settings.*` now also
connect from Python, since `strake put` no longer puts the library under the settings.

**Cost.** None.
