# Tests that failed on correct behaviour

| Test | Failure | Change |
|---|---|---|
| `test_node_paused_while_receiving_does_not_run_later_requests_at_an_old_time` | It pauses a primary twelve times. On a loaded machine, a replica reported that node as slow and took over, so the next `SET` got `MOVED` | `evict-slow-hosts` is off |
| `test_huge_transaction_queues_are_refused`, at full size | Under a ticking agent, its 10 GB take 200 s, as with 0.2.0. The load then has so many keys that the audit's `KEYS` exceeded the test's `max-output-memory` | That limit is raised after all other assertions, before the audit |
| `test_client_sells_no_seat_twice[redis-py-asyncio]` | The library's `set_nodes` keeps the role of a known node. After a failover in both shards it had no primary, and raised `IndexError` | The application then creates a new client, as the manual now advises |
| `test_second_run_skips_the_slots_of_a_killed_one` | The key that it deletes was sometimes the only one of its slot, which makes a resumed run ask for `--restart` or `--slots` | It deletes a key of a slot with several |

Their assertions are unchanged.
