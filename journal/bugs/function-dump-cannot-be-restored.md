# A cluster could not restore its own `FUNCTION DUMP`

**Found by** independent testers (models). Forty libraries that each loaded in a few milliseconds exceeded the time limit together. Surplus
arguments of `FUNCTION FLUSH` and `RESTORE` also had another error text than in Valkey.

**Cause.** All libraries of a request shared one script timeout, and one turn of the event loop. Neither command counted its arguments.

**Fix.** Each library has its own timeout, and the request yields between libraries after 2 ms. Both commands check their argument count.

**Cost.** None.

**Test.** `test_each_restored_library_has_its_own_time_limit`, `SurplusArgumentsHaveValkeysError`.
