# A restore accepted files of different backups

**Found by** an independent tester (a model), as a lead. All backups of a cluster have the same file names, so a partial copy over an earlier backup restored without an error.

**Cause.** The restore read only the names from the manifest.

**Fix.** It compares each file's size, and the CRC-64 at its end, which the manifest now lists. Earlier manifests have only the size.

**Test.** `test_restore_refuses_a_file_of_another_backup`.
