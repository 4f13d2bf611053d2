# Library changes passed `read-only yes`

**Found by** a reviewer (a model), and listed as a known issue. A library that was loaded during a switch was missing on the promoted target.

**Cause.** The fence covered only commands that change keys.

**Fix.** Each change of libraries is validated against the `read-only` entry of the catalog that is its precondition on
[the sequencer](catalog-changes-have-no-order.md), so none can follow an acknowledged fence. A mirror's connection is exempt.

**Cost.** None.

**Test.** `ReadOnlyClusterAcceptsOnlyTheLibraryChangesOfAMirror`, `test_read_only_cluster_refuses_function_changes`.
