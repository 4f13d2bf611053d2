# One message to many subscribers exceeded `max-output-memory`

**Found by** an independent tester (a model). 45 kB to 14,000 subscribers took 650 MiB.

**Cause.** Each connection admitted 64 KiB whatever the total, and buffers were sent and released only after the batch.

**Fix.** Under output pressure each push is sent at once, and every early send releases its buffer. At the limit, a subscriber whose
socket is full admits nothing.

**Test.** `test_message_to_many_subscribers_stays_within_the_output_limit` in `tests/faults/test_memory_limits.py`.
