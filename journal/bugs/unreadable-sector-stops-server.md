# One unreadable sector kept all nodes of a server down

**Found by** an independent tester (a model). Each start failed on the same `EIO` in the common log, although invalid bytes in that sector were recovered from.

**Cause.** Only a wrong checksum led to the quarantine.

**Fix.** A read that fails three times with `EIO` reports corruption, for every kind of file. The files move to the quarantine, and the nodes recover from their peers.

**Cost.** A device that fails only its reads for a while makes its nodes copy their data again. The quarantine keeps the files.

**Test.** `UnreadableFileTest.RepeatedReadErrorIsCorruption`.
