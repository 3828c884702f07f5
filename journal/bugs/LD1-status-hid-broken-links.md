# The status hid broken links between members

**Found by** independent tests of failover, by a model.

**How it showed.** `can_lose_one` was true, with no problem, while the standbys could not reach each other or clients could reach neither. The primary then died, and nobody served.

**Cause.** The status asked only whom the answering member heard, and what each said of itself.

**Fix.** Each member tries all four ports of both others, and tells them which work. Any that does not is a problem that names the link. It also ends `can_lose_one`, unless it is the port for clients of just one member.

**Test.** `Cluster.reach.the_status_shows_each_cut_*` cut each port in each direction, and `no_machine_may_be_lost_while_clients_reach_only_one`. All fail at 34b6c220.

**Cost.** The members' protocol is 2, so an upgrade stops all three. Each member makes four more TCP connections a second. A cut shows after up to 5 s.

**Wrong guesses.** The first version ended `can_lose_one` for any port for clients. An existing test showed that one such member does no harm. The new tests also found it true of a member that the primary had just dropped, whose own report was stale.

**Left.** A primary that the members reach and no client does (LD3).
