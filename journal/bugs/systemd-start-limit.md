# systemd gave up after five failed starts

**Found by** a review of the design (by a model). A proxy whose address appears a second late would stay down. It was not run
under a live systemd.

**Cause.** The units kept the default limit of five starts in 10 s.

**Fix.** They set `StartLimitIntervalSec=0`.

**Cost.** A unit with a bad setting restarts, and logs its error, until it is stopped.

**Tests.** `test_unit_has_no_start_limit` in `tests/integration/test_packaging.py` checks only the units' text.
