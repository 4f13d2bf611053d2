# A subscription had no single starting point

**Found by** an independent tester (a model). `PUBLISH` counted a subscriber that never got the message, in up to 80% of the
rounds. A new subscriber got the event of an acknowledged cross-shard write. With a clock that ran 2% fast, it got an older
message, as in seed 981017317.

**Cause.** A subscription counted at once, but started at the log's end after a quorum round. That barrier ignored prepares, whose
clients another shard answers. Without a barrier, the consumer compared ages across two clocks.

**Fix.** A primary selects the end of its log, counts the subscriber from the next entry, and uses the round only to prove its
leadership. It first awaits the older prepares that may notify the consumer. A replica's subscribers count once they have their
barrier. Ages no longer start a subscription in a known
shard, because no margin holds for every clock. Deleting them altogether closed subscribers at the first message of an added shard. There
they remain as a second condition, beside a barrier in another shard from before the consumer learned of the new one.

**Cost.** A subscriber that was confirmed while a shard did not answer is closed at any message for it from before that shard's
barrier, also a newer one. A prepare whose decider is down can delay a confirmation by 5 s.

**Tests.** `tests/unit/proxy/subscription_start_test.cpp`, and `FirstSubscriberTest` for the ages.
