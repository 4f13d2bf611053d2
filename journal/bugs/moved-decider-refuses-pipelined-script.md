# A pipelined script with a large key got TRYAGAIN on every try

**Found by** an independent tester (a model), without a fault, also in 0.4.0. A cross-shard script had a key of over 1 MiB, and a write of another
key of that shard followed it. In a `MULTI` with `SPUBLISH` on a third shard, the script got `CROSSSLOT`.

**Cause.** The large key's shard became the decider after the later write had run there, and a script may use any key of its decider.
A shard channel pinned the decider, although a participant can publish too.

**Fix.** An overtaken request runs with `PartHeader::forbids_undeclared_keys`, and gets `TRYAGAIN` only if it uses one. That also serves
cross-shard scripts after a migration. A channel is only the preferred decider.

**Rejected.** Remembering large keys in the proxy: the first try would still fail, and again whenever the entry expires.

**Cost.** One byte in each header of format version 5. Beside nodes of 0.4.0, the script still gets `TRYAGAIN`.

**Tests.** `MovedDeciderTest`. Two fail without the fix, and the third checks that an undeclared key is refused.
