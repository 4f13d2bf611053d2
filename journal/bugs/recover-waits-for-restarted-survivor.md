# `cluster recover` waited until its timeout after a survivor's restart

**Found by** an independent tester (a model), who restarted nodes while the command ran. Nothing was lost, and repeating the command worked.

**Cause.** The command sent `CLUSTER RECOVER` once, and a node keeps that request only in memory until its recovery is complete.

**Fix.** The command sends it again when the survivor reports another server ID. A survivor of version 0.3.0 reports none, and still needs a second command.

**Test.** `test_command_repeats_its_request_to_a_restarted_survivor` in `tests/integration/test_cluster_recovery.py`.
