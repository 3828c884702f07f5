# A nearer stranger at a name's second address kept a member out

**Found by** an independent test of the fixes of names, by a model. It was never released.

**How it showed.** A restarted member never linked again.

**Cause.** [LD2's fix](LD2-slow-lookups-kept-members-apart.md) called all of a name's addresses at once.

**Fix.** Each address has 0.2 s before the next is tried.

**Test.** `Cluster.reach.a_names_first_address_is_preferred_to_a_nearer_stranger`.

**Cost.** A silent address delays each call by that much.
