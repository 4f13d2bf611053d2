# The duration of CI

`.ci/run` took 26 minutes on 32 cores, and the target was 12 without dropping a test. The figures are from 20 cores that other builds shared.

| Stage | Cost |
|---|---|
| clang-tidy | About 15 CPU seconds for each of 940 files (a sample of 25), or 7 minutes of 32 cores |
| pytest | 5,400 s for 1,581 tests, none above 67 s |
| pytest with sanitizers | At most 2,150 s for 469 tests |
| The release and sanitizer builds | 890 steps each |

| Option | Gain | Decision |
|---|---|---|
| Assign pytest's tests one at a time (`--dist loadgroup`) | 608 s become 516 s with 11 workers, in a replay of the measured durations | Taken. By default a worker gets 35 consecutive tests, and the slow fault tests are consecutive |
| Relative paths in ccache's keys | 91% of a new clone's first 629 objects came from the cache of other checkouts | Taken. It gains nothing on a new machine |
| Create the conda environments during the build | Not timed | Taken |
| Start the sanitizer tests without waiting for lint | Not timed. When `make test` ended, clang-tidy had checked fewer than 170 files | Taken |
| Workers for half of the cores instead of a third | A further 150 s in the replay | Rejected. The fault tests use the production timeouts, and all workers sync to one disk |
| clang-tidy on unity builds | Not tried | Rejected. It would no longer report a missing `#include` |

The target is missed. On 32 shared cores, `make test` took 597 s, of which pytest took 441 s. The remainder is bound by CPU time: clang-tidy, the sanitizer build and its tests.
