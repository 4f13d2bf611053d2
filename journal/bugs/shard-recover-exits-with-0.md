# `shard recover` exited with 0 although its shard did not serve

**Found by** an independent tester (a model), on 0.4.0. It also printed "is serving" beside a slot without any copy.

**Cause.** Both cases were warnings.

**Fix.** Both are errors. `valkey-cli --cluster reshard` also exits with 0 after an error, against Valkey too, which no server can
change.

**Cost.** A script that recovers several shards in turn must accept status 1, or use `cluster recover`.

**Tests.** `recover_beside_stopped_shard` in `test_repair_commands.py`.
