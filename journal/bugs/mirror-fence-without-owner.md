# A mirror's fence had no owner

**Found by** independent testers (models), on the released programs.

**Symptoms.**

- A mirror that restarted or resumed after its target had been unfenced, written to and fenced again deleted those writes.
- `promote` with the directory of an abandoned promotion lifted a newer mirror's fence, so both sides took writes.
- A replaced mirror wrote between two connections of its successor, whose digests were then wrong.
- A planned switch from a standby with a stopped mirror printed `No write is missing`.
- Commands that the kernel retransmitted to a former primary ran once it was the primary again, and overwrote newer values.
- Any user passed `read-only` by taking the mirror's client name.
- The replica of a standalone Redis target was not fenced, and the mirror could not follow a failover.

**Cause.** The fence was a boolean. The tools took every change of the target for lost writes, and the node trusted a name prefix.

**Fix.** The target stores the owner in a way that ends with the fence. slotkv has the setting `mirror-owner`, which the node unsets in the change
that ends `read-only`. A node admits only an admin connection whose name has that owner and the node's present term. Redis has a token inside the value
of `min-replicas-to-write`, which the mirror also gives to each new replica, and `unfence` closes the mirror's connections. A directory that has lost its
fence never claims that target again unless it is empty, because a service restarts with `--replace` still in its command line.

Rejected for Redis: a key or a library as the marker, which clients see and which survive `unfence`, and the count of `CONFIG REWRITE`, which a restart resets.

**Cost.** A standby needs format version 5. `slotkv unfence` of 0.4.0 cannot lift a fence with a token. The token has 20 bits, so two mirrors
share one with a probability below 10^-6. A standby whose 0.4.0 mirror has stopped has no owner, and is not recognized as a standby.

**Tests.** `tests/integration/test_mirror_fence.py`, `test_planned_switch_detects_a_standby_source_without_its_mirror`, and `TargetChecksTest`.
