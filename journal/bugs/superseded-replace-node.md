# A superseded `replace-node` undid its successor

**Found by** an independent tester (a model). The second command timed out, and the first left four voters.

**Cause.** At each poll, each command removed the other's learner and requested its own again. Once the old member was gone, it
added a voter without counting them.

**Fix.** A command sends its request once in each term. It fails once its learner has been removed, another has appeared instead,
or the shard has three voters without the old and the new node. The primary still accepts a fourth voter, since the replacement of
format version 1 promotes before it removes.

**Cost.** None.

**Tests.** `test_waiting_replace_node_does_not_undo_a_later_change` in `tests/integration/test_replacement.py`.
