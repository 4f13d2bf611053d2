# A backup with a large manifest could not be restored

**Found by** an independent tester (a model). With 7,500 slot groups, `backup` succeeded and `import` refused its manifest for exceeding 1 MiB.

**Cause.** The manifest was read with the limit of a configuration file.

**Fix.** It is read without that limit.

**Cost.** The manifest's size in the CLI's memory.

**Test.** `test_backup_with_a_large_manifest_is_restored`.
