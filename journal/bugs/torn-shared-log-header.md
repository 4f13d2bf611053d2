# A torn header made the shared log count as corrupt

**Found by** the simulator, after a change of the proxy had shifted seed 26. A killed agent cost a node its latest entries. Beside
another member's old disk, the shard then waited for an operator.

**Cause.** The agent's last write ended inside the sequence of a batch header, whose high byte kept older data. A sequence beyond the
next one counts as proof of corruption. Real devices tear at sectors, so this needs a write that ends at an arbitrary byte.

**Fix.** Such a header counts only if its two sizes are consistent. No cost.

**Test.** `HeaderThatIsTornAtAnyByteIsNotCorruption` in `tests/unit/wal/shared_log_test.cpp`.
