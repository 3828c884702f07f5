# Slow lookups kept a restarted member out

**Found by** an independent test of the cluster, by a model.

**How it showed.** With 5 s for each lookup, its etcd never joined.

**Cause.** etcd looks up every voter's name several times before it starts, past the proxy.

**Fix.** etcd is given no voter's name. Each name stands as an address in the discard prefix `100::/64`, which the proxy turns back.

**Test.** `Cluster.matrix.each_lookup_takes_5_s`.

**Cost.** etcd's log shows those addresses.
