# The agent left connections waiting after it had run out of descriptors

**Found by** a review of the design (by a model). A node that asked for its stream got no answer until another one connected.

**Cause.** The listener was edge-triggered, and EMFILE ended the loop that accepts.

**Fix.** It uses `Listener`, which warns and retries after 50 ms.

**Cost.** None.

**Tests.** `test_agent_accepts_a_waiting_connection_once_it_has_descriptors_again` in
`tests/integration/test_agent_supervisor.py`.
