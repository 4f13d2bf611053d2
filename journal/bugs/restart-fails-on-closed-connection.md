# `cluster restart` failed if a node closed a connection

**Found by** a review (a model), and reproduced with `CLIENT KILL` during the drain.

**Cause.** Several steps of `drain`, `undrain` and `restart` made one attempt, on a pooled connection.

**Fix.** They are idempotent, and repeat on a new connection.

**Test.** `test_restart_repeats_a_step_whose_connection_was_closed`.
