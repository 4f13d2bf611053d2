# A mass expiry overran the subscriber that should set its pace

**Found by** `test_mass_expiry_slows_down_for_a_subscriber`, which failed now and then, and in 5 of 5 runs on one busy core. An independent
tester (a model) saw a proxy close a subscriber that read 45,000 events/s.

**Cause.** Three, each shown in the simulator.

- A proxy resumed a paused feed every 50 ms for a whole window, which is about three times the documented lowest rate.
- The primary learned of a backlog only when events were delivered. During a stalled commit it went on deleting a million keys per
  second, and all their events came at once.
- The same happened while the subscriber's replica was paused.

**Fix.** A member reports the log index through which it has delivered, every 16 entries, while its subscriber is current. `ExpiryWindow` slows
the deletion once 24,576 keys are beyond the best report. A proxy tells the node while its subscribers are behind, and never pauses a feed.

**Rejected.** Without a lowest rate, a slow subscriber would let expired keys fill `maxmemory`. A larger queue before the subscriber would only
raise its limit. The first fix paused the feed for longer. A tester showed that with a faster subscriber elsewhere, the node kept its rate, so the
backlog delayed all channels of the proxy and then closed all its subscribers.

**Cost.** With commits of over 20 ms, announced expiries no longer reach a million per second. Until a node is upgraded, it does not slow down for a new proxy.

**Tests.** `tests/unit/proxy/mass_expiry_test.cpp`. The process test is unchanged.
