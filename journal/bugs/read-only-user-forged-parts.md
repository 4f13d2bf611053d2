# A `read-only` user could break transactions and abort a server

**Found by** an independent tester (a model), with hand-encoded `TXN` requests. A release or an invented vote lost or doubled half of another user's transaction, and one wrong byte
in an exported stream failed an assertion.

**Cause.** `TXN` needs only the right to read, IDs followed from the proxy's `run_id`, and nothing validated a stream's records.

**Fix.** Releasing or committing a write needs the right to write. IDs include a secret of the proxy. The decider checks the form and size of
each exported value, and all cross-references of a stream.

**Rejected.** A MAC over each vote. The cluster map has no format versions, so a decider cannot know whether an unsigned vote is from 0.4.0, and
would have to accept it. A MAC would also let users test guesses of the cluster secret. So a user who may write can still forge the
votes of its own transactions, including their acknowledgements.

**Cost.** One pass over each copied stream.

**Tests.** `PartTest.UserWhoMayNotWriteCanNeitherReleaseNorCommitAWrite`, `PartTest.VoteWithAWrongByteInItsStreamGetsAReply`, and the fuzz target `part`.
