# The survey hung after SIGTERM

**Found by** running `benchmarks.survey` under `timeout`, which sends SIGTERM to its child and then to the process group. That hung 4 of 5 runs.

**Cause.** The second signal interrupted `Pool.terminate`, and also ended the manager process. A worker's `finally` clause then failed to reach
the manager, and that error replaced its `KeyboardInterrupt`. So the worker waited for another task, and the parent for the worker.
A pool also waits for ever for the result of a killed worker.

**Fix.** Each run has its own process, and there is no manager. `run_script` lets only a further SIGINT interrupt the cleanup of any benchmark.

**Test.** `tests/benchmarks/test_survey.py`.
