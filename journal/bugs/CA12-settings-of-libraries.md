# CA12: the machine's settings for OpenSSL and jemalloc broke the server

**Found by** an independent test, by a model.

**How it showed.** With `default_properties = fips=yes` and no such provider, or with only the base provider, `serve` and `url`
aborted with "broken invariant". With `MALLOC_CONF=narenas:8`, a server went up to a quarter past `--memory`.

**Cause.** L6 gave TLS a library context of its own, but the two uses of HMAC still took the default one. And jemalloc lets
`MALLOC_CONF` and `/etc/malloc.conf` outrank the program's settings, while the server trims only the one arena that it asks for.

**Fix.** There is one HMAC, and it names the private context, as every call that picks an algorithm now does. If the machine has settings
for jemalloc, `strake` runs itself again with its own in `MALLOC_CONF`, which outranks the rest.

**Also considered.** jemalloc has a symbol that outranks the environment, `malloc_conf_2_conf_harder`. It is undocumented, and
Debian's library does not export it. Trimming every arena would have mended `narenas` alone, and not the sizes of threads' caches.

**Tests.** `Machine.openssl_settings.fips_without_its_provider` and `provider_without_algorithms`, and
`Machine.memory.allocator_settings_of_the_machine`. Without the fix the first two always fail. The last failed in two runs
of three, since the peak varies. The two older tests of OpenSSL's settings now run the server and `url` under them too.

**Cost.** A second `exec` where there are such settings. jemalloc's profiling cannot be turned on through `MALLOC_CONF`.
