# Tests that failed on correct behaviour

| Test | Failure | Change |
|---|---|---|
| `test_node_paused_while_receiving_does_not_run_later_requests_at_an_old_time` | It pauses a primary twelve times. On a loaded machine, a replica reported that node as slow and took over, so the next `SET` got `MOVED` | `evict-slow-hosts` is off |
| `test_huge_transaction_queues_are_refused`, at full size | Under a ticking agent, its 10 GB take 200 s, as with 0.2.0. The load then has so many keys that the audit's `KEYS` exceeded the test's `max-output-memory` | That limit is raised after all other assertions, before the audit |
| `test_client_sells_no_seat_twice[redis-py-asyncio]` | The library's `set_nodes` keeps the role of a known node. After a failover in both shards it had no primary, and raised `IndexError` | The application then creates a new client, as the manual now advises |
| `test_second_run_skips_the_slots_of_a_killed_one` | The key that it deletes was sometimes the only one of its slot, which makes a resumed run ask for `--restart` or `--slots` | It deletes a key of a slot with several |

Their assertions are unchanged.

## Independent review

By a model that wrote none of these changes. It did not review the second row.

| Test | Verdict |
|---|---|
| The paused node | A wrong test, and as strict as before. Replacing a primary that stalls twelve times is documented behaviour. The setting is the only difference from the former fixture, and the pauses and replies are unchanged |
| `redis-py-asyncio` | A fault of the library, confirmed in its source: `set_nodes` keeps the old node object, and `initialize` then indexes an empty list of primaries. No reply of a server could change those roles. But the exemption was too wide: a client without any node has no primary either, so it would have hidden an `IndexError` from a malformed first `CLUSTER SLOTS`. It now also requires known replicas |
| The resumed import | A wrong test, and as strict as before. The manual promises a refusal for an emptied slot, and nothing is lost or revived by it. `test_deleted_holds_of_a_rehearsal_are_not_skipped[1-0]` asserts that refusal for a live source, so the old test contradicted it whenever it drew such a key |

## The full-size `stalled_disk` scenario

It exceeded pytest's limit of 300 s for a whole test, in the audit that follows the load. With 0.2.0 it took about 290 s too. A profile shows why:
each stall doubles the node's hold-off, as documented, so 150 s pass in waits for its return to the map. The load makes 8.8 million operations
meanwhile, and the Python audit then reads their keys from six nodes. No check had failed, and without the limit the test passes.

That scenario now has the limit of the other long ones. Its faults, load, assertions and the timeout of each wait are unchanged.

## A disk outlier inside a bound for the proxy

`AbandonsADeposedPrimaryThatOnlyTheProxyReaches` took 10.6 ms against its bound of 10 ms after an unrelated change had shifted the
simulator's random draws. The proxy reacted in 0.2 ms. A trace showed that the new primary's disk drew one of its outliers of up to
30 ms, 0.3 ms before the measured period, and the repeated read waits for that commit. The test now disables those outliers and
keeps its bound.

## Two simulated operators and programs that no real one resembles

| Seed | Failure | Cause and correction |
|---|---|---|
| 1202 with `forced-recovery` | A node lost contact with its shard for good | A simulated program of format 3 was a sole voter, and raised its shard to format 4, which it could not read. A leader now takes its own version from its configuration |
| 2112 with `pubsub` | `CLUSTER RECOVER` waited for ever | The simulated operator declared a learner to be running, whose spare had restarted before it could join. It now omits such a learner, as the CLI does |

## Two tests beside the recovery plan and a retiring shard

- `test_recovered_shard_keeps_a_slot_that_its_target_never_took` killed its survivor before the migration. A plan now serves the target's newer prepared
  copy in that case, on purpose. As `test_unheard_handoff_does_not_undo_a_recovery_plan` it runs both orders, names the expected owner of each, and keeps its assertions.
- `test_retiring_shard_takes_no_slots_after_a_restart` expected its failed job to be the only listed one. The interrupted removal sometimes starts a job first, which
  is listed as cancelled. The test now expects exactly one more job, which has failed.

## Slow hosts that the harness made

With a load average of 100 on 20 cores, three fault tests timed out or had a failover refused, because a restarted node was a slow
host. The verdict was right: its scheduling delay was 25 to 91 ms, and that of its peers at most 5 ms. Linux's autogroups divide CPU time by session.
`slotkv local start` gives each process a session, but a node that a test restarted shared one with all pytest workers and load
generators. The harness now starts it in a new session. No limit or assertion has changed.

`test_message_delay_does_not_postpone_expiry` adds 150 ms to a link, and the slow-host threshold of its cluster is 200 ms. Under the same load the
primary moved, and the test's read got `MOVED`. Its cluster now has `evict-slow-hosts no`, with the same delay, deadline and assertion.
