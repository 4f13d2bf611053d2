# A replica dropped messages for a subscriber that joined during its snapshot

**Found by** an independent tester (a model). The replica closed its subscribers, a client subscribed again at once, and it then missed
messages and expiry events on an open connection.

**Cause.** A snapshot also replaces the entries that commit while it is sent, but subscribers were closed only at its start.

**Fix.** They are closed at its end too. Refusing `SUBSCRIBE` meanwhile would fail clients that subscribe again by themselves.

**Test.** `ReplicaClosesASubscriberThatHasJoinedDuringItsSnapshot` in `tests/unit/node/pubsub_test.cpp`.
