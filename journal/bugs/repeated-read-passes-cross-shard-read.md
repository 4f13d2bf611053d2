# A repeated read returned a newer value than a later cross-shard read

**Found by** an independent tester (a model), with a migration and no fault. A client pipelined `SET x`, `GET h` and a cross-shard `EVAL_RO`
(or a read-only `MULTI` with `RANDOMKEY`) that read `h`. The slot of `x` moved to the shard of `h` while the `SET` was in flight, and another
client incremented `h`. The `GET` returned 2 and the later script 1.

**Cause.** Before a redirected request runs where later reads have run, `repeat_later_reads` discards their replies. An answered cross-shard
read has no `shard`, so it was not repeated, and `can_repeat_later_reads` ignored it. That is correct for a read that skips locks, such as
`MGET`, because `KeyOrder` makes it await all requests up to a repeatable read of its key. But the decider keys of a script or listing are
ordered only by the circuit.

**Fix.** An answered read that was sent on a circuit and has no `shard` prevents the repetition of the reads before it. The redirected request
gets `TRYAGAIN`, as it does before a later write.

**Rejected.** Repeating the cross-shard read too: later requests await it alone, and may have been answered. Making it await the prefix:
that adds a round trip to pipelines without any migration.

**Other cases, by reading.** An answered cross-shard write keeps its `shard` and prevents repetition. An unanswered decision is repeated in
order. The repetition under output pressure already stops at any answered request without a `shard`.

**Cost.** None for a request that is not overtaken. In this race the redirected request gets `TRYAGAIN` instead of a retry, even if the two
reads share no key. The same holds if the later read is an `MGET` that has fallen back to locks, or a read that was refused and has failed.

**Tests.** `RepeatedReadTest`. Its two `ReadIsNotRepeated` tests fail without the fix, and the other two check that safe repetitions remain.
