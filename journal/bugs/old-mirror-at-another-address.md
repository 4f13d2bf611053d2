# An old mirror overwrote its target through another address

**Found by** an independent tester (a model).

**Symptom.** A Valkey cluster was unfenced, took writes, and was fenced by an import. The old directory, with `--replace` and another node as `--to`, deleted those writes.

**Cause.** The guard against a second claim compared the text of the target's address.

**Fix.** A directory that has ever claimed a target claims no target that has keys.

**Cost.** Moving a mirror to another target with keys needs a new `--dir`.

**Test.** `test_used_directory_keeps_newer_writes_at_another_address`.
