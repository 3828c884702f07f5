# AY4: the first step of the upgrade already migrated the database

**Found by** a model that read the package's scripts.

**How it showed.** The changelog began with installing the packages. `postinst` restarts a running service, so the database
became format 3 before the steps about room on disk and limits.

**Cause.** The steps were written for a server that is started by hand.

**Fix.** A backup and the checks come first, then stopping the server, and then the packages. `postinst` starts no service
that is stopped.

**Test.** None is automatic. In a minimal Debian 12 root, the packages of 0.1.1 were upgraded in that order, with a server started
by hand. The example, built against 0.1.1, ran on the new library unchanged, and built again with `find_package(Strake 0.1)`.
That root ran no systemd, so the restart is known only from reading the script.

**Cost.** None.
