# Repeated reloads kept the links of a withdrawn cluster secret

**Found by** a developer (a model), who rotated the secret of real clusters under load. With one reload per step, all 84 links of six
shards closed within 10 s. With a further reload every second, the old links were still open after 50 s.

**Cause.** Each reload restarted the 2 s timer. By reading, the timer also ended while a handshake with the old secret was running.

**Fix.** A reload never postpones the timer, and it runs until no handshake does. No cost.

**Tests.** `RepeatedReloadsDoNotKeepTheLinksOfAWithdrawnSecret` and `ClosesALinkWhoseSecretWasWithdrawnDuringItsHandshake` in
`tests/unit/runtime/peer_transport_test.cpp`.
