# A running mirror overwrote writes that followed `unfence`

**Found by** an independent tester (a model), in 3 of 30 rounds with a round trip of 20 ms.

**Cause.** `unfence` closed the mirror's connections several round trips before it removed the token. The mirror reconnected, read the token, and its batch arrived after the fence had ended.

**Fix.** `unfence` removes only the token, closes the mirror's connections again, and then lifts the fence. A connection that has read the token was named before that, so it is closed.

**Cost.** Two more requests to each server.

**Test.** `test_unfence_closes_a_mirror_that_has_reconnected_meanwhile`.
