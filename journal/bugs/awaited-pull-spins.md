# A primary's event loop spun while an import awaited a silent source

**Found by** the simulator (`--seed 9400012 --with proxy,cross-shard` at commit fa6c8f68), with 28,000 iterations without input.

**Cause.** A large committing import asked for an immediate wake-up, so that the next batch would start to prepare its publication. That
preparation starts only with the offer of the shard that owns the slots, whose primary had failed.

**Fix.** It asks only once that offer has arrived.

**Cost.** None.

**Test.** That seed, which passes with only this change. Later commits shift its faults, so no regression test has it.
