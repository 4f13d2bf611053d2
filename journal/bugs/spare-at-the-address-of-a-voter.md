# `add-spare` accepted an emptied voter

**Found by** the developers' own tests. The node neither rejoined nor served as a spare.

**Cause.** The command checked only the node, which did not know its shard yet.

**Fix.** It refuses an address that the map lists as a member's.

**Cost.** That address must be replaced in its shard first.

**Tests.** `test_add_spare_refuses_the_address_of_an_emptied_voter`, which was an expected failure.
