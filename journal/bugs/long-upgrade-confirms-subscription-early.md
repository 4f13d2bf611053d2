# The end of a long upgrade closed a new subscriber

**Found by** the simulator, in seed 5300851, and in seed 255 with `tracking`. Both end an upgrade from format version 3 after more than 5 s.
The proxy closed a subscriber 50 ms after the last shard had upgraded. The seeds' other faults had no part in it.

**Cause.** A feed that has given no barrier for 5 s delays no confirmation. The refusals of an outdated shard counted toward that time, so
the first subscription after the upgrade was confirmed at once. The feed then had to start at the beginning of the log, which the member lacked.

**Fix.** A refusal answers the subscriptions that it closes, and restarts that time.

**Cost.** None.

**Tests.** `UpgradeSubscriptionTest.SubscriptionAtTheEndOfALongUpgradeAwaitsItsBarrier`, and `SingleFaultTest.ProxySubscriberStaysConnected`.
