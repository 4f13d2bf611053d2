# A pipelined script's invalidation followed a later reply

**Found by** a developer (a model), as a cost of [an earlier fix](pipelined-scripts-multiply-invalidations.md). Through a proxy, the second
of three scripts read a key that the third changed without declaring it. The invalidation waited for the pipeline's last reply.

**Cause.** To keep the output linear, the planner ignored that a writing script may also read any key.

**Fix.** It counts as such a read. The bound for `EVAL_RO` already keeps the output linear: beyond eight keys, one invalidation of all keys
replaces the repeated ones. Sending them only behind the last reply of each send was rejected, because TCP can split a send anywhere.

**Cost.** A tracking client that pipelines scripts gets up to eight repeated invalidations behind each, and loses its cache beyond that.

**Test.** `OwnWriteTest.ScriptInvalidatesAnUndeclaredKeyThatAnEarlierScriptHasRead`.
