# A staged `XREADGROUP` answered `OK` and delivered nothing

**Found by** an independent tester (a model), on 0.4.0. After the commit, the group delivered acknowledged entries again.

**Cause.** A staged write discards its reply through a limit of zero bytes, and this handler stops without changes once its reply
has overflowed.

**Fix.** A replayed read ignores the overflow. No other write handler depends on it.

**Cost.** None in speed, availability or formats.

**Tests.** `test_staged_group_read_delivers_its_entries`.
