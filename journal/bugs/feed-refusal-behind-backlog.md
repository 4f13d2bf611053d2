# A refused filter behind a backlog lost messages, or closed subscribers

**Found by** a model that read `NodeFeed`, and shown in the simulator. A replica withdraws the read permission of one of a proxy's two users while
`PUBSUB FEED` is in flight and the feed has a backlog.

| Symptom | Cause | Fix |
|---|---|---|
| A confirmed subscriber silently missed a message published on that replica | The proxy presumes that a replica has a filter after 500 ms, but the refusal was still behind the backlog | The filter is sent again once the link reports the denial, which no backlog delays |
| With two filters in flight, all subscribers were closed | `refusal_count_` counted two refusals of one credential as those of two, and closed the feed | Only a refusal of the present credential counts |

No cost.

**Test.** `FeedRefusalTest`.
