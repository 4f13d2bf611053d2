// A cross-shard transaction between its participants and its decider (src/transaction).
//
// Every transaction increments one key on each participant. `logical_value` is that key in the
// serial order: it changes when the decider commits, or when the participant commits a local write.
//
// The decider releases only committed output, so its steps are atomic. Participant 0 has
// speculative and committed state, and a failover discards the former. The other commits each step
// at once. A sent vote or outbox record may arrive at any later time, repeatedly or never, which
// includes a dead proxy. Timeouts fire at any time.
//
// It checks that a transaction commits at most once and on serial values, that single-shard reads
// and writes, handoffs, backups and read-only transactions see those values, and that an idle
// cluster has no lock and no outbox record.
//
// -DSHARED_LOCK exports the key, so all transactions share its lock. -DEXPIRY adds a hold on
// participant 0 that each transaction reads. -DREAD_ONLY adds a transaction that takes no lock.
//
// check passes: -DPARTICIPANT_COUNT=2
// check passes: -DPARTICIPANT_COUNT=2 -DSHARED_LOCK -DMAX_FAILOVER_COUNT=0
// check passes: -DSHARED_LOCK -DTRANSACTION_COUNT=3
// check passes: -DSHARED_LOCK -DEXPIRY
// check passes: -DPARTICIPANT_COUNT=2 -DREAD_ONLY -DMAX_FAILOVER_COUNT=0
// check fails: -DBUG_NO_BASE_CHECK
// check fails: -DBUG_ACKNOWLEDGES_BEFORE_COMMIT
// check fails: -DBUG_VOTES_BEFORE_COMMIT
// check fails: -DBUG_UNLOCKS_AT_TIMEOUT
// check fails: -DBUG_RELEASES_AFTER_UNKNOWN_DECIDE
// check fails: -DBUG_NO_TIMEOUT_QUERY
// check fails: -DBUG_READ_IGNORES_LOCK
// check fails: -DBUG_WRITE_IGNORES_LOCK
// check fails: -DBUG_HANDOFF_IGNORES_LOCK
// check fails: -DPARTICIPANT_COUNT=2 -DBUG_CHECKS_ONLY_FIRST_VOTE
// check fails: -DSHARED_LOCK -DBUG_NO_OUTBOX_REPLAY
// check fails: -DSHARED_LOCK -DEXPIRY -DBUG_EXPIRES_UNDER_READ_LOCK
// check fails: -DEXPIRY -DBUG_NO_INTERVAL_CHECK
// check fails: -DPARTICIPANT_COUNT=2 -DREAD_ONLY -DMAX_FAILOVER_COUNT=0 -DBUG_VALIDATION_IGNORES_LOCK

#ifndef PARTICIPANT_COUNT
#define PARTICIPANT_COUNT 1
#endif
#ifndef TRANSACTION_COUNT
#define TRANSACTION_COUNT 2
#endif
#ifndef MAX_FAILOVER_COUNT
#define MAX_FAILOVER_COUNT 1
#endif
#define SPARE_RECORD_COUNT 1  // For an abort of a prepare that is already resolved.
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)

typedef ParticipantState {
  byte value;
  byte applied_sequence;
  byte prepared_mask;
  bool is_slot_moved;
};

typedef Vote {
  byte value;
  byte base_sequence;
  bool was_hold_live;
  bool is_sent;
};

typedef Outcome {
  byte transaction;
  byte value;
  bool is_commit;
};

typedef Participant {
  ParticipantState speculative;
  ParticipantState committed;
  byte requested_mask;  // A proxy sends each prepare once.
  byte acknowledged_sequence;
  Vote votes[TRANSACTION_COUNT];

  // The decider's outbox, numbered from 1. The outcomes through `trimmed_sequence` are deleted.
  Outcome outbox[TRANSACTION_COUNT + SPARE_RECORD_COUNT + 1];
  byte last_sequence;
  byte trimmed_sequence;

  byte logical_value;  // Only assertions read it.

  // The read-only transaction.
  bool has_read;
  bool is_unchanged;
  bool is_validated;
  byte read_value;
};

Participant participants[PARTICIPANT_COUNT];
#define P(index) participants[index]

byte failover_count;
bool has_local_write;
bool is_local_write_uncommitted;

// The proxy has given these up, and knows that their decide has not committed and never will.
byte released_mask;
byte executed_mask;

// Whether each shard's clock has passed the hold's deadline.
bool is_participant_late;
bool is_decider_late;
bool is_expiry_reported;

bool has_read_all;
bool was_read_serial;  // At the last read, which is the serialization point.

hidden byte i;
hidden byte j;
hidden byte input_value;
hidden byte is_refused;

#define IS_UNLOCKED(p) (P(p).speculative.prepared_mask == 0)
#define OWNS_KEY(p) (!P(p).speculative.is_slot_moved)
#define SERIAL_VALUE(p) (P(p).logical_value + (p == 0 && is_local_write_uncommitted))
#define HAS_ALL_VOTES(t) (P(0).votes[t].is_sent && P(PARTICIPANT_COUNT - 1).votes[t].is_sent)

#ifdef SHARED_LOCK
#define CAN_LOCK(p) true
#else
#define CAN_LOCK(p) IS_UNLOCKED(p)
#endif

// A read of a locked key waits if its deadline has passed, because a decider may yet find it live.
#ifdef BUG_EXPIRES_UNDER_READ_LOCK
#define CAN_READ_HOLD true
#else
#define CAN_READ_HOLD (!is_participant_late || IS_UNLOCKED(0))
#endif

inline copy_state(target, source) {
  target.value = source.value;
  target.applied_sequence = source.applied_sequence;
  target.prepared_mask = source.prepared_mask;
  target.is_slot_moved = source.is_slot_moved
}

inline commit_log(p) {
  copy_state(P(p).committed, P(p).speculative);
  for (i : 0 .. TRANSACTION_COUNT - 1) {
    P(p).votes[i].is_sent = P(p).votes[i].is_sent || HAS_BIT(P(p).committed.prepared_mask, i)
  }
  P(p).logical_value = SERIAL_VALUE(p);
  is_local_write_uncommitted = is_local_write_uncommitted && p != 0;
  // Safety must not depend on the participant delaying this for the bases of its prepares.
  P(p).acknowledged_sequence = P(p).committed.applied_sequence
}

inline finish_step(p) {
  if
  :: p != 0 || MAX_FAILOVER_COUNT == 0 -> commit_log(p)
  :: else
  fi
}

inline prepare_part(p, t) {
  P(p).requested_mask = P(p).requested_mask | (1 << t);
  P(p).speculative.prepared_mask = P(p).speculative.prepared_mask | (1 << t);
  P(p).votes[t].value = P(p).speculative.value;
  P(p).votes[t].base_sequence = P(p).speculative.applied_sequence;
  P(p).votes[t].was_hold_live = !is_participant_late;
#ifdef BUG_VOTES_BEFORE_COMMIT
  P(p).votes[t].is_sent = true;
#endif
  finish_step(p)
}

inline unlock_part(p, t) {
  P(p).speculative.prepared_mask = P(p).speculative.prepared_mask & ~(1 << t)
}

// Sets `is_refused` if the outbox of `p` holds an outcome of `t`.
inline find_outcome(p, t) {
  for (i : P(p).trimmed_sequence + 1 .. P(p).last_sequence) {
    is_refused = is_refused || P(p).outbox[i].transaction == t
  }
}

inline append_outcome(p, t, commits) {
  P(p).last_sequence++;
  P(p).outbox[P(p).last_sequence].transaction = t;
  P(p).outbox[P(p).last_sequence].is_commit = commits;
  P(p).outbox[P(p).last_sequence].value = (commits -> P(p).logical_value : 0)
}

inline answer_timeout_query(p, t) {
  is_refused = false;
  find_outcome(p, t);
  if
  :: !is_refused -> append_outcome(p, t, false)
  :: else
  fi
}

// Sets `input_value` to `initial_value`, updated by the outbox's commits after `sequence`.
inline replay_outbox(p, initial_value, sequence) {
  input_value = initial_value;
  for (i : P(p).trimmed_sequence + 1 .. P(p).last_sequence) {
    input_value = (P(p).outbox[i].is_commit && i > sequence -> P(p).outbox[i].value : input_value)
  }
}

inline check_votes(t) {
  is_refused = false;
#ifdef BUG_CHECKS_ONLY_FIRST_VOTE
  for (j : 0 .. 0) {
#else
  for (j : 0 .. PARTICIPANT_COUNT - 1) {
#endif
    find_outcome(j, t);
#ifndef BUG_NO_BASE_CHECK
    is_refused = is_refused || P(j).votes[t].base_sequence < P(j).trimmed_sequence
#endif
  }
#if defined(EXPIRY) && !defined(BUG_NO_INTERVAL_CHECK)
  is_refused = is_refused || P(0).votes[t].was_hold_live == is_decider_late
#endif
}

inline decide_transaction(t) {
  check_votes(t);
  if
  :: is_refused
  :: else ->
     assert(!HAS_BIT(executed_mask, t));
#ifdef EXPIRY
     assert(!P(0).votes[t].was_hold_live || !(is_expiry_reported || is_decider_late));
#endif
     for (j : 0 .. PARTICIPANT_COUNT - 1) {
#if defined(SHARED_LOCK) && !defined(BUG_NO_OUTBOX_REPLAY)
       replay_outbox(j, P(j).votes[t].value, P(j).votes[t].base_sequence);
#else
       input_value = P(j).votes[t].value;
#endif
       assert(input_value == SERIAL_VALUE(j) && HAS_BIT(P(j).committed.prepared_mask, t));
       P(j).logical_value++;
       append_outcome(j, t, true)
     }
     executed_mask = executed_mask | (1 << t)
  fi
}

inline apply_next_outcome(p) {
  P(p).speculative.applied_sequence++;
  i = P(p).speculative.applied_sequence;
  if
  :: P(p).outbox[i].is_commit ->
     assert(HAS_BIT(P(p).speculative.prepared_mask, P(p).outbox[i].transaction));
     P(p).speculative.value = P(p).outbox[i].value;
     P(p).is_unchanged = false
  :: else
  fi;
  j = P(p).outbox[i].transaction;
  unlock_part(p, j);
#ifdef BUG_ACKNOWLEDGES_BEFORE_COMMIT
  P(p).acknowledged_sequence = i;
#endif
  finish_step(p)
}

inline trim_outbox(p) {
  P(p).trimmed_sequence++;
  assert(P(p).trimmed_sequence <= P(p).committed.applied_sequence);  // Or a failover loses it.
  P(p).outbox[P(p).trimmed_sequence].transaction = 0;
  P(p).outbox[P(p).trimmed_sequence].value = 0;
  P(p).outbox[P(p).trimmed_sequence].is_commit = false
}

inline read_part(p) {
  P(p).has_read = true;
  P(p).read_value = P(p).speculative.value;
  has_read_all = P(0).has_read && P(PARTICIPANT_COUNT - 1).has_read;
  was_read_serial = has_read_all;
  for (i : 0 .. PARTICIPANT_COUNT - 1) {
    was_read_serial = was_read_serial && P(i).read_value == P(i).logical_value
  }
  P(p).is_unchanged = true
}

inline validate_part(p) {
  P(p).is_validated = true;
  assert(was_read_serial || !P(0).is_validated || !P(PARTICIPANT_COUNT - 1).is_validated)
}

#ifdef BUG_RELEASES_AFTER_UNKNOWN_DECIDE
#define MAY_RELEASE(t) true
#else
#define MAY_RELEASE(t) !HAS_BIT(executed_mask, t)
#endif
#ifndef BUG_UNLOCKS_AT_TIMEOUT
#define BUG_UNLOCKS_AT_TIMEOUT 0
#endif
#ifndef BUG_NO_TIMEOUT_QUERY
#define BUG_NO_TIMEOUT_QUERY 0
#endif
#ifndef BUG_READ_IGNORES_LOCK
#define BUG_READ_IGNORES_LOCK 0
#endif
#ifndef BUG_WRITE_IGNORES_LOCK
#define BUG_WRITE_IGNORES_LOCK 0
#endif
#ifndef BUG_HANDOFF_IGNORES_LOCK
#define BUG_HANDOFF_IGNORES_LOCK 0
#endif
#ifndef BUG_VALIDATION_IGNORES_LOCK
#define BUG_VALIDATION_IGNORES_LOCK 0
#endif

// The steps of a proxy, which may die before any of them.
#define PROXY_PART_STEPS(p, t) \
  :: d_step { \
       !HAS_BIT(P(p).requested_mask, t) && OWNS_KEY(p) && CAN_LOCK(p) && \
           (p != 0 || CAN_READ_HOLD) -> \
       prepare_part(p, t) \
     } \
  :: d_step { \
       (HAS_BIT(released_mask, t) || BUG_UNLOCKS_AT_TIMEOUT) && \
           HAS_BIT(P(p).speculative.prepared_mask, t) -> \
       unlock_part(p, t); \
       finish_step(p) \
     }

#define PROXY_STEPS(t) \
  PROXY_PART_STEPS(0, t) \
  IF_TWO_PARTICIPANTS(PROXY_PART_STEPS(1, t)) \
  :: d_step { HAS_ALL_VOTES(t) && !HAS_BIT(released_mask, t) -> decide_transaction(t) } \
  :: d_step { MAY_RELEASE(t) -> released_mask = released_mask | (1 << t) }

// A query may arrive after its prepare is resolved, as long as the outbox has room in this model.
#define CAN_QUERY(p, t) \
  (P(p).votes[t].is_sent && !BUG_NO_TIMEOUT_QUERY && \
   (HAS_BIT(P(p).committed.prepared_mask, t) || P(p).last_sequence < SPARE_RECORD_COUNT + 1))

#define QUERY_STEP(p, t) :: d_step { CAN_QUERY(p, t) -> answer_timeout_query(p, t) }

#define SHARD_STEPS(p) \
  QUERY_STEP(p, 0) \
  QUERY_STEP(p, 1) \
  IF_THREE_TRANSACTIONS(QUERY_STEP(p, 2)) \
  :: d_step { P(p).speculative.applied_sequence < P(p).last_sequence -> apply_next_outcome(p) } \
  :: d_step { P(p).trimmed_sequence < P(p).acknowledged_sequence -> trim_outbox(p) }

#define READ_ONLY_STEPS(p) \
  :: d_step { !P(p).has_read && OWNS_KEY(p) && IS_UNLOCKED(p) -> read_part(p) } \
  :: d_step { \
       has_read_all && P(p).is_unchanged && OWNS_KEY(p) && \
           (IS_UNLOCKED(p) || BUG_VALIDATION_IGNORES_LOCK) -> \
       validate_part(p) \
     }

#if PARTICIPANT_COUNT > 1
#define IF_TWO_PARTICIPANTS(steps) steps
#else
#define IF_TWO_PARTICIPANTS(steps)
#endif
#if TRANSACTION_COUNT > 2
#define IF_THREE_TRANSACTIONS(steps) steps
#else
#define IF_THREE_TRANSACTIONS(steps)
#endif

// Holds if the shards, without any proxy, have no step that could change the locks or the outbox.
#define IS_IDLE(p) \
  (P(p).acknowledged_sequence == P(p).last_sequence && \
   P(p).trimmed_sequence == P(p).last_sequence && \
   P(p).committed.prepared_mask == P(p).speculative.prepared_mask && \
   !CAN_QUERY(p, 0) && !CAN_QUERY(p, 1) && !CAN_QUERY(p, TRANSACTION_COUNT - 1))

active proctype run_cluster() {
  do
  PROXY_STEPS(0)
  PROXY_STEPS(1)
  IF_THREE_TRANSACTIONS(PROXY_STEPS(2))
  SHARD_STEPS(0)
  IF_TWO_PARTICIPANTS(SHARD_STEPS(1))
  :: d_step { commit_log(0) }
  :: d_step {
       failover_count < MAX_FAILOVER_COUNT ->
       failover_count++;
       copy_state(P(0).speculative, P(0).committed);
       is_local_write_uncommitted = false;
       P(0).is_unchanged = false
     }
  :: d_step { IS_IDLE(0) -> assert(IS_UNLOCKED(0)) }

  // A single-shard write. It also stands for IMPORT COMMIT and FLUSHALL.
  :: d_step {
       OWNS_KEY(0) && (IS_UNLOCKED(0) || BUG_WRITE_IGNORES_LOCK) && !has_local_write ->
       assert(P(0).speculative.value == SERIAL_VALUE(0));
       P(0).speculative.value++;
       P(0).is_unchanged = false;
       has_local_write = true;
       is_local_write_uncommitted = true;
       finish_step(0)
     }
  // A single-shard read on the primary.
  :: d_step {
       OWNS_KEY(0) && (IS_UNLOCKED(0) || BUG_READ_IGNORES_LOCK) ->
       assert(P(0).speculative.value == SERIAL_VALUE(0))
     }
  // The handoff of the key's slot.
  :: d_step {
       OWNS_KEY(0) && (IS_UNLOCKED(0) || BUG_HANDOFF_IGNORES_LOCK) ->
       assert(P(0).speculative.value == SERIAL_VALUE(0));
       P(0).speculative.is_slot_moved = true;
       finish_step(0)
     }
  // A backup: the participant's committed state, and the outcomes that it has not applied.
  :: d_step {
       replay_outbox(0, P(0).committed.value, P(0).committed.applied_sequence);
       assert(input_value == P(0).logical_value)
     }
#ifdef READ_ONLY
  READ_ONLY_STEPS(0)
  IF_TWO_PARTICIPANTS(READ_ONLY_STEPS(1))
#endif
#ifdef EXPIRY
  :: is_participant_late = true
  :: is_decider_late = true
  :: d_step { is_participant_late && CAN_READ_HOLD -> is_expiry_reported = true }
#endif
  od
}
