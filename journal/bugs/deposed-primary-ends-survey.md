# A deposed primary of 0.2.0 ended a survey

**Found by** an independent tester (a model). A source's replica and its target's primary of 0.2.0 were cut off together, and missed a
migration. The replica was recovered while the target's other members were down. It served the slot, and an acknowledged write was lost.

**Cause.** [The survey](survey-beside-earlier-release.md) took the map of whichever node the survivor knew as the primary. Any node
sends its map, also without a quorum.

**Fix.** It needs the maps of that primary and of a majority of the voters. One of those has elected any successor.

**Cost.** A map from each member of an older shard. A recovered shard waits while an older one has no majority, as it does for a current one.

**Limit.** A map is no confirmed read, and 0.2.0 offers none to a peer. A voter that has just restarted can send
[a map that is older than its log](restarted-voters-end-survey.md).

**Tests.** `EarlierTargetTest.MapOfADeposedPrimaryEndsNoSurvey` and `SurveyEndsWithoutOneReplica`.
