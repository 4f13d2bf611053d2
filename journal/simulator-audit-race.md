# The simulator's final reads raced a waiting write

Seed 89 reported that two final reads differed from the final journal. A write whose client had timed out was waiting for a
recovered shard. The shard began to serve, the audit read the journal, the write committed, and the audit read its two keys.

That is allowed: the write had no reply. The audit now reads the journal again after a group's keys, and repeats them once if it has
changed. The late write is then part of the history, so all checks apply to it, including that no refused write is applied.
