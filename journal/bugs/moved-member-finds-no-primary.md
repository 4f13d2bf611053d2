# Nodes stayed unavailable after address changes

**Found by** the simulator. An independent tester (a model) found the last row.

| History | Cause | Fix | Test |
|---|---|---|---|
| A member moves while another is replaced, and the new member leads | The primary decides about a move, and the node told only the members in its log | It also tells those in the map | `MovedMemberTest` |
| All nodes of two serving shards move while the shards are cut off. `rejoin-seed` did not join them | A node gossiped with the seed only for 10 s after it had no primary | Also for 10 s after the setting changes | `NewSeedJoinsServingShardsThatHaveLostEachOther` |
| Two members move, and both are refused because their former processes still seem to answer | After a refusal a claim stayed tentative, also with `rejoin-seed`. The third voter left each to an election with the other | The setting makes a claim final | `SeedEndsTheWaitOfTwoCopiesThatWereRefused` |
| A new node moves after it has joined and before it has a log | It knows no peer, and no peer knows its address. It has no data, so the shard cancels or repeats the replacement | Its reason now says to empty it | `NewNodeThatMovesBeforeItHasALogSaysHowToReuseIt` |
