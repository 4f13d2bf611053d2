# Retransmissions of large outcomes blocked the decider

**Found by** a tester (a model). Twelve concurrent cross-shard `COPY` commands of 15 MiB blocked the event loops of two deciders for 6 to over 20 s
on loopback, and clients got `UNKNOWN`. One `COPY` of 8 MiB over a link of about 100 Mbit/s took the decider to 832 MiB of RSS, and kept
the next transaction's key locked for 5.8 s. No write was lost.

**Cause.** A participant asks for its outcomes every 50 ms, and the decider answered each request with the whole outbox, to three members.
Once an answer took longer than 50 ms, each batch found more requests than the last.

**Fix.** A retransmission ends at about 4 MiB. The next follows when the participant has applied it, or after its size divided by 8 MB/s.
The outcomes of checkouts are small, so their delay does not change.

**Rejected.** A delay after each first transmission: a steady stream of large outcomes would then postpone the repair of a gap.

**Tests.** `LargeOutcomeIsRetransmittedAtABoundedRate` and `RetransmissionContinuesUntilTheOutboxIsApplied`.
