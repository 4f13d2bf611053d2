# The simulator's final reads raced a waiting write

Seed 89 reported that two final reads differed from the final journal. A write whose client had timed out was waiting for a
recovered shard. The shard began to serve, the audit read the journal, the write committed, and the audit read its two keys.

That is allowed: the write had no reply. The cluster had not converged yet, so [convergence now includes the survey](bugs/handoff-survey-gaps.md).

A first fix repeated a group's reads if its journal had changed among them. A reviewer (a model) removed it: it discarded the first reads
unchecked, and would have accepted any write that commits in a converged cluster.
