# Baseline

The tag `baseline` is commit `62efe4e7828187c3cabe8757916a75b5bdcddfcd`. It is the first on which `make run` was seen
to pass: three shards serve a checked on-sale while 300 slots migrate, imports stream into them, and a
primary is killed and restarted. Later versions are measured against it.

If a clone lacks the tag: `git tag baseline 62efe4e78281`.

It already has the batched shape: in-place parsing, prefetch windows, compact entries, the effect log and
group commit. Nothing had been profiled yet.
