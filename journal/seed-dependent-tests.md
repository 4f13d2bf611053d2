# Tests that depended on their seed

A simulated test with a fixed seed gets a new schedule whenever the code draws one more random number. Sweeping the
seed shows how likely an unrelated change is to fail it.

## Batches with 1,000 waiting clients

The test compares the batch counts of two periods, and failed 2 of 300 seeds. Counts were 207 to 346 with or without
waiters: a simulated sync above `slow_threshold` starts an exchange of health reports. With the threshold above the
longest sync they are 204 to 244, and the highest ratio in 1,000 seeds is 1.08. The limit fell from 1.5 to 1.25.

## Uniform packet loss

The test failed 11 of 403 seeds. We suspected the slow-member rule, but no seed had a verdict. The first stall starts
an election in 356 seeds, and the test allowed it 1 s. In 10 seeds the votes stalled too, and a further term began up
to 1.5 s after the loss. Waiting for these elections would hide that, so the test is unchanged and those
seeds still fail.

So does seed 126. A stall raises the election timeout only if it ends within the same term, so a new primary can
be deposed by its own first stall, here 1.2 s after the loss began. Counting stalls across terms should prevent that.
It was not built, since a second real failover within 5 s would then take 450 ms instead of 180 ms.

## Allowances that a second reader narrowed

- A slow command on a primary may close a proxy's subscribers only during its own outage, and not for the rest of the seed.
- A final read waits up to 100 ms for a primary, because one whose stall has just ended can be judged slow and hand over. The value
  that it reads is checked as before.
