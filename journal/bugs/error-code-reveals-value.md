# A `monitor` saw a value that a script returned as its error

**Found by** an independent reviewer (a model) of the journal. A stored `HIDDEN` appeared as `errorstat_HIDDEN` in `INFO` and the metrics.

**Cause.** Any first word of up to 32 capital letters became the name of a counter.

**Fix.** A script's error adds a counter only if its code occurs in the script's source. Otherwise an unknown code counts as `OTHER`.

**Test.** `test_monitor_sees_no_value_that_a_script_returns_as_its_error`.

The same review named two more leaks, which break no promise and are unchanged. A value that a client sends as a key is a key name in the
slow log. Scan cursors let a reader test guesses of the cluster secret, which is futile for the random secret that docs/operating/security.md
prescribes. A minimum length would stop existing clusters at their upgrade, and another derivation would invalidate cursors during it.
