# A snapshot with a large element never finished

**Found by** an independent tester (a model). With a hash field of 60 MiB and 100 Mbit/s, every attempt timed out.

**Cause.** The receiver answered only whole chunks, so the sender repeated the chunk every 450 ms and gave up after 4.5 s.

**Fix.** The receiver also answers while bytes arrive, and every answer postpones the retransmission. A large first chunk is
announced, so that the receiver knows the transfer. The format is unchanged.

**Cost.** None measured.

**Tests.** `ChunkThatArrivesSlowlyIsNeitherRepeatedNorAbandoned`.
