# Simulator seeds that had failed checks on proxy subscribers

Seeds 429, 771, 71000373 and 75000036 were reported without their commits. All four were run on 17 recent commits, with and without
`--with proxy,pubsub`. Only 771 failed, from 2e909eb to 93abb1d.

**Seed 771.** A forced recovery left a gap in a shard's entries. The proxy waited 5 s for a discarded member that still answered, and then closed its
subscriber, as promised. That was 200 ms after the checker had stopped reconnecting, so it reported a missed message. No connected subscriber lost
one. 936bb21 has since shortened the wait for a member that answers to 2 s. The checker's limits are unchanged.

**A stricter check.** Under faults, the checker required only the message after healing. Now a proxy's subscriber must also get all committed messages
in order and without a gap until it is closed, unless the seed starts at an older format. That passed 1,500 seeds in which a patch also reset the
proxy's links.

Sweeps of 5,500 fresh seeds found [one other bug](bugs/snapshot-position-delays-messages.md), on a node.
