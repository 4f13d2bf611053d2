// Which locks a read must wait for on a participant (src/execution/executor_locks.cpp), and how a
// replica gets a state without them (src/transaction/replica_drains.h).
//
// The shard has two keys. Cross-shard transactions increment those of their mask under shared
// locks, and a one-shard write increments key 1. `history` has the values in the serial order, in
// which a transaction takes effect at its decision. The replica applies the primary's log entries.
//
// It checks that a read returns the values of one instant of the serial order, so never half of a
// transaction, and that on the primary this instant follows its arrival. It also checks that a
// drain ends, and that the replica's read then runs at the latest.
//
// -DREPLICA reads on the replica. -DONE_KEY reads only key 0, and ignores the later prepares.
//
// check passes:
// check passes: -DREPLICA
// check passes: -DONE_KEY
// check passes: -DREPLICA -DONE_KEY
// check fails: -DBUG_IGNORES_LATER_PREPARES
// check fails: -DREPLICA -DBUG_IGNORES_LATER_PREPARES
// check fails: -DONE_KEY -DBUG_IGNORES_ALL_PREPARES
// check fails: -DREPLICA -DBUG_SKIPS_READS_BETWEEN_ENTRIES
// check fails: -DREPLICA -DBUG_DRAIN_ADMITS_PREPARES

#define TRANSACTION_COUNT 3
#define MAX_ENTRY_COUNT (2 * TRANSACTION_COUNT + 2)
#define BIT(index) (1 << (index))
// Transactions 0 and 1 use key 0, and transaction 2 uses both keys.
#define HOLDERS_OF_KEY_1 BIT(2)

typedef ShardState {
  byte values[2];
  byte prepared_mask;
};

ShardState entries[MAX_ENTRY_COUNT];  // The state after each log entry.
byte last_index;
byte applied_index;  // Of the replica.
ShardState history[TRANSACTION_COUNT + 2];
byte history_index;

byte started_mask;
byte decided_mask;
byte outbox[TRANSACTION_COUNT];  // In the order of the decisions.
byte outbox_end;
byte outbox_start;
bool has_local_write;

bool has_arrived;
bool has_read;
byte arrival_mask;  // The prepares that preceded the read, and are unresolved.
byte arrival_history_index;
bool is_drain_requested;
bool is_draining;
byte drain_mask;  // The prepares that preceded the drain.
bool is_drained;
byte drained_index;

hidden byte i;
hidden byte is_serial;

#ifdef REPLICA
#define READ_INDEX applied_index
#else
#define READ_INDEX last_index
#endif
#define LAST entries[last_index]
#define READ_STATE entries[READ_INDEX]

#if defined(BUG_IGNORES_ALL_PREPARES)
#define AWAITED_MASK 0
#elif defined(ONE_KEY) || defined(BUG_IGNORES_LATER_PREPARES)
#define AWAITED_MASK arrival_mask
#else
#define AWAITED_MASK 255
#endif
#define CAN_READ (has_arrived && !has_read && (READ_STATE.prepared_mask & AWAITED_MASK) == 0)

#ifndef BUG_SKIPS_READS_BETWEEN_ENTRIES
#define BUG_SKIPS_READS_BETWEEN_ENTRIES 0
#endif
#ifndef BUG_DRAIN_ADMITS_PREPARES
#define BUG_DRAIN_ADMITS_PREPARES 0
#endif

inline copy_state(target, source) {
  target.values[0] = source.values[0];
  target.values[1] = source.values[1];
  target.prepared_mask = source.prepared_mask
}

inline append_entry() {
  copy_state(entries[last_index + 1], LAST);
  last_index++
}

inline append_history(increment_0, increment_1) {
  copy_state(history[history_index + 1], history[history_index]);
  history_index++;
  history[history_index].values[0] = history[history_index].values[0] + increment_0;
  history[history_index].values[1] = history[history_index].values[1] + increment_1
}

inline read_keys() {
  has_read = true;
  is_serial = false;
  for (i : arrival_history_index .. history_index) {
#ifdef ONE_KEY
    is_serial = is_serial || history[i].values[0] == READ_STATE.values[0]
#else
    is_serial = is_serial || (history[i].values[0] == READ_STATE.values[0] &&
                              history[i].values[1] == READ_STATE.values[1])
#endif
  }
  assert(is_serial)
}

#define TRANSACTION_STEPS(t) \
  :: d_step { \
       (started_mask & BIT(t)) == 0 && (!is_draining || BUG_DRAIN_ADMITS_PREPARES) -> \
       started_mask = started_mask | BIT(t); \
       append_entry(); \
       LAST.prepared_mask = LAST.prepared_mask | BIT(t) \
     } \
  :: d_step { \
       (started_mask & ~decided_mask & BIT(t)) != 0 -> \
       decided_mask = decided_mask | BIT(t); \
       outbox[outbox_end] = t; \
       outbox_end++; \
       append_history(1, (t == 2)) \
     }

active proctype run_shard() {
end:
  do
  TRANSACTION_STEPS(0)
  TRANSACTION_STEPS(1)
  TRANSACTION_STEPS(2)
  :: d_step {
       outbox_start < outbox_end ->
       append_entry();
       LAST.values[0]++;
       LAST.values[1] = LAST.values[1] + (outbox[outbox_start] == 2);
       LAST.prepared_mask = LAST.prepared_mask & ~BIT(outbox[outbox_start]);
       outbox_start++
     }
  :: d_step {
       !has_local_write && (LAST.prepared_mask & HOLDERS_OF_KEY_1) == 0 ->
       has_local_write = true;
       append_entry();
       LAST.values[1]++;
       append_history(0, 1)
     }
  :: d_step {
       !has_arrived ->
       has_arrived = true;
       arrival_mask = READ_STATE.prepared_mask;
#ifndef REPLICA
       arrival_history_index = history_index
#endif
     }
  :: d_step { CAN_READ -> read_keys() }
#ifdef REPLICA
  :: d_step {
       applied_index < last_index && (!CAN_READ || BUG_SKIPS_READS_BETWEEN_ENTRIES) ->
       assert(has_read || !is_drained || applied_index < drained_index);
       applied_index++
     }
  // The request for the drain may be delayed or lost.
  :: d_step {
       has_arrived && !is_drain_requested ->
       is_drain_requested = true;
       is_draining = true;
       drain_mask = LAST.prepared_mask
     }
  :: d_step {
       is_draining && (LAST.prepared_mask & drain_mask) == 0 ->
       assert(LAST.prepared_mask == 0);  // It has waited only for the earlier prepares.
       is_draining = false;
       is_drained = true;
       drained_index = last_index
     }
#endif
  od
}
