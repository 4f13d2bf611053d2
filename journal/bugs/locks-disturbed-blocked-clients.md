# A lock ended or reordered the waits of blocked clients

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `BLPOP ... 20` got `LOCKED` after 1 s | A woken waiter had the lock timeout of any request | It waits until its own deadline, and then gets null | `BlockedClientHasOnlyItsOwnTimeoutBesideALock` |
| A later `BLPOP` took the element of a `BLMOVE` whose destination was locked | Nothing reserved the element | A waiter reserves it while it waits for a lock | `WaiterKeepsItsElementWhileItWaitsForALock` |

**Cost.** The reserved element stays in its list for as long as the lock lasts.
