# A restarted node dropped events for a confirmed subscription

**Found by** an independent tester (a model). Two of three nodes restarted, and a hold expired before the third did.

**Cause.** Discarded nodes can commit expiries, so an unconfirmed node announces none. It dropped them, although it accepted subscribers.

**Fix.** It keeps the entries, and delivers them once it is confirmed. Beyond 32 MiB it closes its subscribers. Refusing
`SUBSCRIBE` instead would fail clients that subscribe again by themselves after each restart.

**Test.** `PubSubTest.RestartedNodeAnnouncesExpiriesOnceItsMembershipIsConfirmed`.
