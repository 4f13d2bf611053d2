# `RANDOMKEY MATCH` and `KEYS` with few matches

With a few dozen holds among millions of keys, each call scanned the node and blocked it for 30 to 200 ms
([slow-request-fairness.md](slow-request-fairness.md)).

| Option | Verdict |
|---|---|
| An ordered index of all keys | Serves only prefixes, and taxes every write and every key of users who never ask |
| Scanning in slices | The command must see one instant, also inside a transaction, and the work stays the same |
| Keeping the matches of a pattern that was scanned | Chosen. It serves any pattern and costs one branch per write until it is used |

Rejection sampling used to continue for one draw per 32 keys, half the cost of a scan. With 500 matches it
would then nearly always succeed after thousands of draws, and never build an index. It now gives up after one
draw per 2,048 keys, so a pattern is either indexed or cheap to draw.

Milliseconds on a primary with 2 million keys, 50 of which match. Old and new alternated three times.

| Command | Old | New |
|---|---|---|
| `RANDOMKEY MATCH rare:*`, repeated | 24-40 | 0.27-0.81 |
| `KEYS rare:*`, repeated | 47-55 | 0.20-1.7 |
| `RANDOMKEY MATCH none*`, first use | 64-96 | 34-37 |
| `KEYS rare:*`, first use | 48-56 | 32-35 |
| `KEYS *rare*`, first use, with `memchr` after a star | 86-148 | 46-59 |

The repeated rows are a round trip and a quorum round. Pipelined, a draw costs 0.65 µs of CPU time at 10
million keys. The first use of a pattern on each node still blocks it, and so does every call of an application
that rotates through more than eight patterns.
