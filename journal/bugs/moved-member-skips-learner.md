# A moved member never rejoined, and a repeated `rejoin-seed` did nothing

**Found by** the simulator and by a review (a model). Both are gaps of [an earlier fix](moved-member-finds-no-primary.md).

| History | Cause | Fix | Test |
|---|---|---|---|
| A member moves during a replacement, and the new node then leads | Recovery probes only voters, and `MemberLocator` asked only nodes that the log lacks. Neither asked a former learner | The locator asks those too | `FindsAPrimaryThatItKnowsAsALearner` |
| The seed is unreachable for 10 s after `CONFIG SET rejoin-seed` on a serving node. Setting it again joins no shards | Only a changed value restarted the gossip with the seed | It continues while the map has no member at the seed's address | `SeedThatWasUnreachableAtFirstJoinsTheShards` |

**Cost.** A node whose seed is not a member's announced address sends it four digests a second until the setting is removed.
