// Cross-shard transactions across a forced recovery (src/transaction/broken_transactions.h).
//
// A decider and two participants run transactions as in cross_shard.pml, and commit each step at
// once. The decider or participant 0 is then recovered to any earlier state. Old votes and
// acknowledgements still arrive later, and the decider may not know of a participant's recovery.
//
// It checks that a participant lists each transaction that ends up applied on only some shards,
// that no shard applies one twice, and that no outcome is skipped while its prepare exists.
//
// check passes:
// check passes: -DRECOVERS_DECIDER
// check fails: -DBUG_IGNORES_DELETED_OUTCOMES
// check fails: -DBUG_IGNORES_MISSING_PREPARES
// check fails: -DRECOVERS_DECIDER -DBUG_IGNORES_LOST_OUTCOMES
// check fails: -DRECOVERS_DECIDER -DBUG_ACCEPTS_VOTE_OF_EARLIER_EPOCH
// check fails: -DRECOVERS_DECIDER -DBUG_REUSES_SEQUENCES

#define TRANSACTION_COUNT 2
#define PARTICIPANT_COUNT 2
#define EPOCH_SIZE 4  // More than the outcomes of one outbox in one epoch.
#define SEQUENCE_COUNT (2 * EPOCH_SIZE)
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)

// An outcome is 0 if absent, and otherwise has its transaction's bit and possibly COMMIT.
#define COMMIT (1 << TRANSACTION_COUNT)
#define TRANSACTION_BITS(outcome) ((outcome) & (COMMIT - 1))

typedef Outbox {
  byte outcomes[SEQUENCE_COUNT];  // By sequence number, from 1. Only reports read deleted ones.
  byte last_sequence;
  byte trimmed_sequence;
};

typedef Decider {
  Outbox outboxes[PARTICIPANT_COUNT];
  byte executed_mask;
};

typedef Participant {
  byte applied_sequence;
  byte prepared_mask;
  byte executed_mask;
};

typedef Votes {
  byte sent_mask;
  byte new_epoch_mask;
  byte base_sequences[TRANSACTION_COUNT];
};

mtype = { RUNNING, SAVED, RECOVERED };

mtype phase = RUNNING;
Decider decider;
Participant participants[PARTICIPANT_COUNT];
Votes votes[PARTICIPANT_COUNT];
Decider saved_decider;
Participant saved_participant;

byte acknowledged_sequences[PARTICIPANT_COUNT];

// A participant lists a gap as a range of sequence numbers. These masks name its transactions.
byte lost_commit_masks[PARTICIPANT_COUNT];
byte listed_mask;

hidden byte i;
hidden byte j;
hidden byte outcome;
hidden byte is_refused;

#define OUTBOX(p) decider.outboxes[p]
#define P(p) participants[p]

#if defined(RECOVERS_DECIDER) && !defined(BUG_REUSES_SEQUENCES)
#define EPOCH_START (phase == RECOVERED -> EPOCH_SIZE : 0)
#else
#define EPOCH_START 0
#endif

inline copy_decider(target, source) {
  for (j : 0 .. PARTICIPANT_COUNT - 1) {
    for (i : 0 .. SEQUENCE_COUNT - 1) {
      target.outboxes[j].outcomes[i] = source.outboxes[j].outcomes[i]
    }
    target.outboxes[j].last_sequence = source.outboxes[j].last_sequence;
    target.outboxes[j].trimmed_sequence = source.outboxes[j].trimmed_sequence
  }
  target.executed_mask = source.executed_mask
}

inline copy_participant(target, source) {
  target.applied_sequence = source.applied_sequence;
  target.prepared_mask = source.prepared_mask;
  target.executed_mask = source.executed_mask
}

inline prepare_part(p, t) {
  P(p).prepared_mask = P(p).prepared_mask | (1 << t);
  votes[p].sent_mask = votes[p].sent_mask | (1 << t);
#ifdef RECOVERS_DECIDER
  votes[p].new_epoch_mask = votes[p].new_epoch_mask | ((phase == RECOVERED) << t);
#endif
  votes[p].base_sequences[t] = P(p).applied_sequence
}

inline find_outcome(p, t) {
  for (i : OUTBOX(p).trimmed_sequence + 1 .. OUTBOX(p).last_sequence) {
    is_refused = is_refused || HAS_BIT(OUTBOX(p).outcomes[i], t)
  }
}

inline append_outcome(p, bits) {
  i = OUTBOX(p).last_sequence;
  OUTBOX(p).last_sequence = (i < EPOCH_START -> EPOCH_START : i) + 1;
  OUTBOX(p).outcomes[OUTBOX(p).last_sequence] = bits
}

inline decide_transaction(t) {
  is_refused = false;
  for (j : 0 .. PARTICIPANT_COUNT - 1) {
    find_outcome(j, t);
    is_refused = is_refused || votes[j].base_sequences[t] < OUTBOX(j).trimmed_sequence;
#if defined(RECOVERS_DECIDER) && !defined(BUG_ACCEPTS_VOTE_OF_EARLIER_EPOCH)
    is_refused = is_refused || (phase == RECOVERED && !HAS_BIT(votes[j].new_epoch_mask, t))
#endif
  }
  if
  :: is_refused
  :: else ->
     for (j : 0 .. PARTICIPANT_COUNT - 1) {
#ifdef RECOVERS_DECIDER
       assert(HAS_BIT(P(j).prepared_mask, t));  // Its recovery breaks no later commit.
#endif
       append_outcome(j, COMMIT | (1 << t))
     }
     assert(!HAS_BIT(decider.executed_mask, t));
     decider.executed_mask = decider.executed_mask | (1 << t)
  fi
}

inline answer_timeout_query(p, t) {
  is_refused = false;
  find_outcome(p, t);
  if
  :: !is_refused -> append_outcome(p, 1 << t)
  :: else
  fi
}

inline skip_deleted_outcomes(p) {
#ifndef BUG_IGNORES_DELETED_OUTCOMES
  for (i : P(p).applied_sequence + 1 .. OUTBOX(p).trimmed_sequence) {
    outcome = OUTBOX(p).outcomes[i];
    listed_mask = listed_mask | (outcome & COMMIT -> TRANSACTION_BITS(outcome) : 0)
  }
#endif
  P(p).prepared_mask = 0;
  P(p).applied_sequence = OUTBOX(p).trimmed_sequence
}

#define LAST_KEPT_SEQUENCE(p) saved_decider.outboxes[p].last_sequence

inline enter_epoch(p) {
#ifndef BUG_IGNORES_LOST_OUTCOMES
  listed_mask =
      listed_mask | (P(p).applied_sequence > LAST_KEPT_SEQUENCE(p) -> lost_commit_masks[p] : 0);
#endif
  P(p).applied_sequence = EPOCH_START
}

inline apply_next_outcome(p) {
  P(p).applied_sequence++;
  outcome = OUTBOX(p).outcomes[P(p).applied_sequence];
  i = TRANSACTION_BITS(outcome) & P(p).prepared_mask;
  P(p).prepared_mask = P(p).prepared_mask & ~i;
  if
  :: outcome & COMMIT ->
#ifndef BUG_IGNORES_MISSING_PREPARES
     listed_mask = listed_mask | (TRANSACTION_BITS(outcome) & ~i);
#endif
     assert((P(p).executed_mask & i) == 0);
     P(p).executed_mask = P(p).executed_mask | i
  :: else
  fi
}

inline receive_outcome(p) {
  if
  :: P(p).applied_sequence < OUTBOX(p).trimmed_sequence -> skip_deleted_outcomes(p)
  :: else ->
     if
     :: P(p).applied_sequence < EPOCH_START && P(p).applied_sequence >= LAST_KEPT_SEQUENCE(p) ->
        enter_epoch(p)
     :: else -> apply_next_outcome(p)
     fi
  fi;
  i = acknowledged_sequences[p];
  acknowledged_sequences[p] = (i > P(p).applied_sequence -> i : P(p).applied_sequence)
}

inline recover_shard() {
#ifdef RECOVERS_DECIDER
  for (j : 0 .. PARTICIPANT_COUNT - 1) {
    lost_commit_masks[j] = P(j).executed_mask & ~saved_decider.executed_mask
  }
  copy_decider(decider, saved_decider);
#else
  copy_participant(P(0), saved_participant);
#endif
  phase = RECOVERED
}

#define HAS_APPLIED_ALL(p) \
  (P(p).applied_sequence >= OUTBOX(p).last_sequence && P(p).applied_sequence >= EPOCH_START)
#define TRIM_LIMIT(p) \
  (acknowledged_sequences[p] < OUTBOX(p).last_sequence -> acknowledged_sequences[p] \
                                                         : OUTBOX(p).last_sequence)

// The decider ignores a query whose prepare has an earlier base than a deleted outcome.
#define PART_STEPS(p, t) \
  :: d_step { !HAS_BIT(votes[p].sent_mask, t) -> prepare_part(p, t) } \
  :: d_step { \
       HAS_BIT(P(p).prepared_mask, t) && \
           OUTBOX(p).trimmed_sequence <= votes[p].base_sequences[t] -> \
       answer_timeout_query(p, t) \
     }

#define PARTICIPANT_STEPS(p) \
  PART_STEPS(p, 0) \
  PART_STEPS(p, 1) \
  :: d_step { !HAS_APPLIED_ALL(p) -> receive_outcome(p) } \
  :: d_step { \
       OUTBOX(p).trimmed_sequence < TRIM_LIMIT(p) -> OUTBOX(p).trimmed_sequence = TRIM_LIMIT(p) \
     }

#define HAS_ALL_VOTES(t) HAS_BIT(votes[0].sent_mask & votes[1].sent_mask, t)
#define PARTIAL_MASK \
  ((decider.executed_mask ^ P(0).executed_mask) | (decider.executed_mask ^ P(1).executed_mask))

// An outcome that is in the outbox must not have been skipped while its prepare exists.
inline check_no_skipped_outcome(p) {
  for (i : OUTBOX(p).trimmed_sequence + 1 .. OUTBOX(p).last_sequence) {
    assert((TRANSACTION_BITS(OUTBOX(p).outcomes[i]) & P(p).prepared_mask) == 0)
  }
}

active proctype run_cluster() {
  do
  PARTICIPANT_STEPS(0)
  PARTICIPANT_STEPS(1)
  :: d_step { HAS_ALL_VOTES(0) -> decide_transaction(0) }
  :: d_step { HAS_ALL_VOTES(1) -> decide_transaction(1) }
  :: d_step {
       phase == RUNNING ->
#ifdef RECOVERS_DECIDER
       copy_decider(saved_decider, decider);
#else
       copy_participant(saved_participant, P(0));
#endif
       phase = SAVED
     }
  :: d_step { phase == SAVED -> recover_shard() }
  :: d_step {
       HAS_APPLIED_ALL(0) && HAS_APPLIED_ALL(1) ->
       check_no_skipped_outcome(0);
       assert((PARTIAL_MASK & ~listed_mask) == 0)
     }
  od
}
