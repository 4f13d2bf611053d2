# A connection with a removed password kept writing through a proxy

**Found by** an independent tester (a model), with the documented rotation. `CLIENT KILL USER` on the nodes did not end it.

**Cause.** At a reload, the proxy gave such a connection another password of the same user, which the nodes accept.

**Fix.** The proxy closes every connection whose own credential is gone.

**Cost.** Connections that still use the old password are closed once in a rotation, and their requests in flight get no reply.

**Test.** `test_replacing_a_password_closes_only_its_own_connections`. It replaces a test that expected the old connection to stay, and
still checks that a subscriber outlasts the removal of the password with which the proxy's feeds began.
