# M7: the service and the packages broke Debian's policy

**Found by** an earlier independent review, by a model, from reading.

**How it showed.** The unit would restart in a loop after exits 17, 18 and 20. The library was in the `-dev` package,
with no `shlibs`. The maintainer scripts ignored `policy-rc.d`.

**Cause.** The packaging was written without `lintian`.

**Fix.** Those exits are final. The library has a package named for its soname, with `shlibs`. The scripts use
`deb-systemd-invoke`. Each package has a changelog and a copyright file, and the program has a manual page.

**Test.** `Machine.packaging_policy.*`, which read the files, and whose conditions the old ones break. `lintian` prints no error or warning for packages
built as `docs/install.md` says. They were not installed under systemd.

**Cost.** A third package. Removing `strake` stops the service but no longer disables it, as is Debian's custom. The
project has no mail address or licence, so the packages give no address ([AF9](AF9-invented-address.md)), and say that no licence is stated.
