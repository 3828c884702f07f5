# Slow lookups kept members apart

**Found by** independent tests of failover, by a model.

**How it showed.** With the first name server down, members never made a lost link again.

**Cause.** Each dial looked the name up, and was given up after 1 s. Lookups ran one at a time, and a second address was tried only after an error.

**Fix.** A member keeps each name's last addresses, refreshes them on a thread for each name, and tries them in quick succession. etcd calls named voters through a proxy in the member, which does the same.

**Test.** `Cluster.reach.members_link_again_while_lookups_are_slow` and `a_names_second_address_is_tried_if_the_first_is_silent` fail at 34b6c220.

**Cost.** A thread and a loopback port in each member. A name that has moved is called once more at its old address. A starting etcd still looks the names up itself, and so starts late. At 5 s a lookup a joining one never does, which stays a known issue (ME6).

**What failed.** Without the proxy a cut healed at once, but a restarted standby stayed out: etcd's own dial also gives up after about a second. The first test gave all names the same dead address. etcd then took two members for one, and panicked.
