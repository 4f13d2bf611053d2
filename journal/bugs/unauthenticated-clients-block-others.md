# One host's unauthenticated connections blocked those of all others

**Found by** the review of the limits in the manual of 0.4.0 (a model).

**Symptom.** A host that held `max-unauthenticated-clients` connections without authenticating made a node or proxy refuse every new
connection, also an operator's.

**Cause.** The limit always refused the newest connection.

**Fix.** `AuthenticationDeadlines` counts the connections of each address. At the limit, a new connection replaces the oldest one of the
address that has the most, unless its own has as many.

**Cost.** One more map update when a connection opens and when it authenticates, and at the limit a pass over the addresses. In a
reconnection storm beyond the limit, the busiest host's oldest connection is closed without an error reply.

**Test.** `test_unauthenticated_connections_of_one_host_do_not_block_another`.
