# The systemd unit kept a cluster's only member from restarting

**Found by** an independent test of the packages under systemd, by a model, before the release.

**How it showed.** After `cluster init` or `force`, and before another member had joined, `systemctl restart strake` left the cluster
waiting for `vouch`. The manual says that a clean stop needs none.

**Cause.** The stop leaves [a grant](../60-hosting-a-member.md) in shared memory, and the unit's `RemoveIPC=yes` deleted it.

**Fix.** The unit keeps shared memory. The server makes no other.

**Test.** `Package.Debian` checks the packaged unit's setting, since the tests run without systemd. The restart itself was run
in a booted Debian 12, before and after.

**Cost.** None.
