// The handoff of one slot from a source shard to a target shard (src/transfer).
//
// Each shard has a speculative and a committed state. A step changes the speculative state, and is
// then either committed or lost in a failover. Sent messages are part of a shard's state, reach the
// network when that state commits, and stay there for good: so each can arrive at any later time,
// any number of times, or never. Timeouts can fire at any time, and neither side keeps a history of
// ended jobs. The slot's contents are a version number. That checks safety, whichever path a message
// takes. No chunk waits for the commit, although the code sends only a sealed chunk and its
// predecessors early.
//
// With -DUNFROZEN_SEALS, the source also seals while it accepts writes. That needs smaller bounds.
//
// With -DFORCED_RECOVERY, a coarser model checks recovery plans. With -DBROKEN_LINK, a third one
// checks progress. Both follow the first in this file.
//
// check passes:
// check fails: -DBUG_DELETES_AT_HANDOFF
// check fails: -DBUG_ADOPTS_SEAL_OF_FORMER_PRIMARY
// check fails: -DBUG_TARGET_SENDS_BEFORE_COMMIT
// check fails: -DBUG_PREPARED_TARGET_TIMES_OUT
// check fails: -DBUG_REFUSAL_CONFIRMS_HANDOFF
// check fails: -DBUG_ACCEPTS_REVOKED_SEAL
// check fails: -DBUG_ACCEPTS_EARLIER_ATTEMPT
// check fails: -DBUG_IGNORES_EPOCH
// check fails: -DBUG_IGNORES_HANDOFF_TIME
// check passes: -DUNFROZEN_SEALS -DATTEMPT_COUNT=1
// check passes: -DUNFROZEN_SEALS -DCHUNK_COUNT=2
// check fails: -DUNFROZEN_SEALS -DBUG_IGNORES_WRITE_AFTER_SEAL
// check passes: -DFORCED_RECOVERY
// check fails: -DFORCED_RECOVERY -DBUG_DELETES_AT_HANDOFF
// check fails: -DFORCED_RECOVERY -DBUG_SERVES_BEFORE_PLAN
// check fails: -DFORCED_RECOVERY -DBUG_PREPARES_WITHOUT_COMPARING
// check fails: -DFORCED_RECOVERY -DBUG_COMMITS_BEFORE_ALL_PREPARE
// check fails: -DFORCED_RECOVERY -DBUG_COMMITS_UNPREPARED_PLAN
// check fails: -DFORCED_RECOVERY -DBUG_PLAN_LEAVES_MIGRATION_OPEN
// check fails: -DFORCED_RECOVERY -DBUG_PLAN_DROPS_PREPARED_COPY
// check passes: -DBROKEN_LINK
// check fails: -DBROKEN_LINK -DBUG_REPLICAS_DO_NOT_RELAY
// check fails: -DBROKEN_LINK -DBUG_ASSUMES_SYMMETRIC_LINKS
// check fails: -DBROKEN_LINK -DBUG_REPORTS_ON_SELECTED_PATH

#if !defined(BROKEN_LINK) && !defined(FORCED_RECOVERY)

#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#ifndef CHUNK_COUNT
#define CHUNK_COUNT 3
#endif
#define MAX_VERSION 1

#define CHUNK_INDEX(attempt, sequence) ((attempt) * CHUNK_COUNT + (sequence))
#define ENCODE_CHUNK(version, is_sealed) (1 + 2 * (is_sealed) + 4 * (version))
#define IS_SEALED(chunk) (((chunk) & 2) != 0)
#define GET_VERSION(chunk) ((chunk) / 4)
#define PREPARED_BIT(attempt, chunk_count) (1 << CHUNK_INDEX(attempt, (chunk_count) - 1))

mtype = { COPYING, FROZEN, HANDED_OFF, ABORTED, NO_JOB, RECEIVING, PREPARED };

typedef Source {
  mtype state = COPYING;
  bool is_owner = true;
  bool has_keys = true;  // Served or retained.
  byte attempt;  // Offers for the attempts up to this one are sent.
  byte version;
  bit time;
  byte chunks[ATTEMPT_COUNT * CHUNK_COUNT];  // Zero if not sent.
  bool has_sent_abort;  // The handoff notice is sent once is_owner is false.
};

typedef TargetMessages {
  bool has_progress;
  byte prepared_bits;
  bool has_refusal;
  bool has_confirmation;
};

typedef Target {
  mtype state = NO_JOB;
  bool is_owner;
  bool has_owned;  // The slot's epoch has reached the offered one.
  byte attempt;
  byte chunk_count;
  byte version;
  bit time;
};

Source source, committed_source;
Target target, committed_target;
TargetMessages held, delivered;
bool is_source_dirty, is_target_dirty;
bool is_third_shard_owner;

// The source primary's volatile state.
bool has_session = true;
byte sent_count;
bool has_unsent_write;  // Since the latest chunk.

hidden byte chunk_index;

inline copy_source(from, to) {
  to.state = from.state;
  to.is_owner = from.is_owner;
  to.has_keys = from.has_keys;
  to.attempt = from.attempt;
  to.version = from.version;
  to.time = from.time;
  to.has_sent_abort = from.has_sent_abort;
  for (chunk_index : 0 .. ATTEMPT_COUNT * CHUNK_COUNT - 1) {
    to.chunks[chunk_index] = from.chunks[chunk_index];
  }
  is_source_dirty = false;
}

inline copy_target(from, to) {
  to.state = from.state;
  to.is_owner = from.is_owner;
  to.has_owned = from.has_owned;
  to.attempt = from.attempt;
  to.chunk_count = from.chunk_count;
  to.version = from.version;
  to.time = from.time;
  held.has_progress = false;
  held.prepared_bits = 0;
  held.has_refusal = false;
  held.has_confirmation = false;
  is_target_dirty = false;
}

inline release_target_messages() {
  delivered.has_progress = delivered.has_progress | held.has_progress;
  delivered.prepared_bits = delivered.prepared_bits | held.prepared_bits;
  delivered.has_refusal = delivered.has_refusal | held.has_refusal;
  delivered.has_confirmation = delivered.has_confirmation | held.has_confirmation;
}

inline send_chunk(is_sealed) {
  source.chunks[CHUNK_INDEX(source.attempt, sent_count)] = ENCODE_CHUNK(source.version, is_sealed);
  committed_source.chunks[CHUNK_INDEX(source.attempt, sent_count)] =
      ENCODE_CHUNK(source.version, is_sealed);
  sent_count++;
  has_unsent_write = false;
}

inline hand_off_slot() {
  source.state = HANDED_OFF;
  source.is_owner = false;
#ifdef BUG_DELETES_AT_HANDOFF
  source.has_keys = false;
#endif
}

inline reset_target_job(new_state, new_attempt) {
  target.state = new_state;
  target.attempt = new_attempt;
  target.chunk_count = 0;
  target.version = 0;
}

// A step sees only the other shard's committed messages, so one uncommitted step at a time suffices.
#define IS_ALL_COMMITTED (!is_source_dirty && !is_target_dirty)
#define SOURCE_STEP(guard) d_step { IS_ALL_COMMITTED && (guard) -> is_source_dirty = true;
#define TARGET_STEP(guard) d_step { IS_ALL_COMMITTED && (guard) -> is_target_dirty = true;
#define END_STEP }

#define IS_UNDECIDED (source.state == COPYING || source.state == FROZEN)
#define CAN_SEND_CHUNK (has_session && sent_count < CHUNK_COUNT)
#define NEXT_CHUNK committed_source.chunks[CHUNK_INDEX(target.attempt, target.chunk_count)]

#if defined(BUG_ACCEPTS_REVOKED_SEAL)
#define ACCEPTED_BITS (PREPARED_BIT(source.attempt, sent_count) | PREPARED_BIT(source.attempt, 1))
#elif defined(BUG_ACCEPTS_EARLIER_ATTEMPT)
#define ACCEPTED_BITS (PREPARED_BIT(source.attempt, sent_count) | PREPARED_BIT(0, sent_count))
#else
#define ACCEPTED_BITS PREPARED_BIT(source.attempt, sent_count)
#endif

#ifdef BUG_IGNORES_WRITE_AFTER_SEAL
#define IS_COPY_CURRENT true
#else
#define IS_COPY_CURRENT (!has_unsent_write)
#endif

#ifdef BUG_REFUSAL_CONFIRMS_HANDOFF
#define IS_CONFIRMED (delivered.has_confirmation || delivered.has_refusal)
#else
#define IS_CONFIRMED delivered.has_confirmation
#endif

#ifdef BUG_PREPARED_TARGET_TIMES_OUT
#define CAN_REFUSE true
#else
#define CAN_REFUSE (target.state != PREPARED)
#endif

#ifdef BUG_IGNORES_EPOCH
#define IS_OFFER_CURRENT (!target.is_owner)
#else
#define IS_OFFER_CURRENT (!target.has_owned)
#endif

#ifdef BUG_IGNORES_HANDOFF_TIME
#define HAS_REACHED_HANDOFF_TIME true
#else
#define HAS_REACHED_HANDOFF_TIME (target.time >= committed_source.time)
#endif

active proctype run_source() {
  do
  // Clients write, and keys expire.
  :: SOURCE_STEP(source.state == COPYING && source.version < MAX_VERSION)
       source.version++;
#ifdef UNFROZEN_SEALS
       has_unsent_write = sent_count > 0
#endif
     END_STEP
  :: SOURCE_STEP(source.state == FROZEN && source.time == 0) source.time = 1 END_STEP
  // Copy, freeze, and resume writes after the freeze timeout.
  :: SOURCE_STEP(source.state == COPYING && CAN_SEND_CHUNK) send_chunk(false) END_STEP
  :: SOURCE_STEP(source.state == COPYING && CAN_SEND_CHUNK)
       source.state = FROZEN;
       send_chunk(true)
     END_STEP
  :: SOURCE_STEP(source.state == COPYING && CAN_SEND_CHUNK && source.version < MAX_VERSION)
       source.version++;  // The seal includes an uncommitted write.
       source.state = FROZEN;
       send_chunk(true)
     END_STEP
  :: SOURCE_STEP(source.state == FROZEN && CAN_SEND_CHUNK)
       source.state = COPYING;
       send_chunk(false)
     END_STEP
  // A new primary, or one whose stream broke, starts a new attempt.
  :: SOURCE_STEP(IS_UNDECIDED && source.attempt + 1 < ATTEMPT_COUNT)
       source.state = COPYING;
       source.attempt++;
       has_session = true;
       has_unsent_write = false;
       sent_count = 0
     END_STEP
#ifdef UNFROZEN_SEALS
  // Seal, and freeze once the target has prepared.
  :: SOURCE_STEP(source.state == COPYING && CAN_SEND_CHUNK) send_chunk(true) END_STEP
  :: SOURCE_STEP(source.state == COPYING && has_session && sent_count > 0 && IS_COPY_CURRENT &&
                 (delivered.prepared_bits & ACCEPTED_BITS))
       source.state = FROZEN
     END_STEP
#endif
  // Decide.
  :: SOURCE_STEP(source.state == FROZEN && has_session && (delivered.prepared_bits & ACCEPTED_BITS))
       hand_off_slot()
     END_STEP
#ifdef BUG_ADOPTS_SEAL_OF_FORMER_PRIMARY  // Safe only if chunks wait for their commit.
  :: SOURCE_STEP(IS_UNDECIDED && !has_session && source.attempt == 0 && source.chunks[1] == 0 &&
                 (delivered.prepared_bits & PREPARED_BIT(0, 1)))
       hand_off_slot()
     END_STEP
#endif
  :: SOURCE_STEP(IS_UNDECIDED)
       source.state = ABORTED;
       source.has_sent_abort = true
     END_STEP
  // Forget the decision, and answer later questions with an abort.
  :: SOURCE_STEP(source.state == ABORTED || (source.state == HANDED_OFF && IS_CONFIRMED))
       source.has_keys = source.is_owner;
       source.state = NO_JOB
     END_STEP
  :: SOURCE_STEP(source.state == NO_JOB && delivered.has_progress)
       source.has_sent_abort = true
     END_STEP
  // Commit.
  :: d_step { is_source_dirty -> copy_source(source, committed_source) }
  // Fail over.
  :: d_step {
       copy_source(committed_source, source);
       has_session = false;
       has_unsent_write = false;
       sent_count = 0
     }
  od
}

active proctype run_target() {
  do
  :: TARGET_STEP(target.state == PREPARED && target.time == 0) target.time = 1 END_STEP
  // Receive the first or the latest offer.
  :: TARGET_STEP(target.state == NO_JOB && IS_OFFER_CURRENT)
       reset_target_job(RECEIVING, 0);
       held.has_progress = true
     END_STEP
  :: TARGET_STEP((target.state == NO_JOB && IS_OFFER_CURRENT) ||
                 (target.state != NO_JOB && target.attempt < committed_source.attempt))
       reset_target_job(RECEIVING, committed_source.attempt);
       held.has_progress = true
     END_STEP
  // Stage the next chunk.
  :: TARGET_STEP(target.state != NO_JOB && target.chunk_count < CHUNK_COUNT && NEXT_CHUNK != 0)
       target.version = GET_VERSION(NEXT_CHUNK);
       target.state = (IS_SEALED(NEXT_CHUNK) -> PREPARED : RECEIVING);
       target.chunk_count++;
       held.prepared_bits =
           (target.state == PREPARED -> PREPARED_BIT(target.attempt, target.chunk_count) : 0)
     END_STEP
  // Refuse an offer, or roll back when the lease expires or the budget is exceeded.
  :: TARGET_STEP(CAN_REFUSE)
       reset_target_job(NO_JOB, 0);
       held.has_refusal = true
     END_STEP
  // Receive a decision.
  :: TARGET_STEP(target.state == PREPARED && !committed_source.is_owner && HAS_REACHED_HANDOFF_TIME)
       assert(target.version == committed_source.version);  // No write is lost.
       assert(target.time >= committed_source.time);        // No expired key is revived.
       target.is_owner = true;
       target.has_owned = true;
       reset_target_job(NO_JOB, 0);
       held.has_confirmation = true
     END_STEP
  :: TARGET_STEP(committed_source.has_sent_abort ||
                 (target.state == NO_JOB && !committed_source.is_owner))
       reset_target_job(NO_JOB, 0);
       held.has_confirmation = true
     END_STEP
  // A later migration moves the slot on.
  :: d_step {
       !is_target_dirty && target.is_owner ->
       target.is_owner = false;
       committed_target.is_owner = false;
       is_third_shard_owner = true
     }
  // Commit.
  :: d_step {
       is_target_dirty ->
       release_target_messages();
       copy_target(target, committed_target)
     }
  // Fail over.
  :: d_step { copy_target(committed_target, target) }
#ifdef BUG_TARGET_SENDS_BEFORE_COMMIT
  :: d_step { release_target_messages() }
#endif
  od
}

active proctype check_invariants() {
  d_step {
    assert(committed_source.is_owner + committed_target.is_owner + is_third_shard_owner <= 1);
    // Some shard holds the slot's contents.
    assert(committed_source.is_owner || committed_target.state == PREPARED ||
           committed_target.has_owned);
    // No log, committed or not, deletes the keys before the target has committed their activation.
    assert(source.has_keys || committed_target.has_owned)
  }
}

#elif defined(FORCED_RECOVERY)

// Recovery plans (src/placement/recovery_planner.h, src/transfer/slot_recovery.h) beside one
// migration from shard 0 to shard 1. Every step commits, and messages stay in the network for good.
// A forced recovery returns a shard to any of its earlier states, or completes a handoff that only
// its survivor had logged. The planner reads and writes one shard at a time, and can start again
// at any step. Its last commit can still arrive after that.

#define MAX_RECOVERY_COUNT 2
#define MAX_PLAN_COUNT 2
#define HANDOFF_EPOCH 2

// RETAINED is a copy whose migration has ended.
mtype = { EMPTY, ACTIVE, FROZEN, HANDED_OFF, PREPARED, RETAINED };

typedef Shard {
  mtype state = EMPTY;
  byte epoch;  // Of the copy.
  bool has_ended_job;
  bool awaits_plan;
  byte prepared_plan;
};

Shard shards[2], survivors[2], reports[2];
bool has_sent_seal, has_sent_prepared, has_sent_handoff, has_sent_confirmation, has_sent_abort;
// A survivor lacks the activation, after which the source may delete its copy.
bool has_lost_activation;
byte recovery_count, plan_count;
byte late_plan, late_winner, late_epoch;  // The commit of an abandoned plan.

inline copy_shard(from, to) {
  to.state = from.state;
  to.epoch = from.epoch;
  to.has_ended_job = from.has_ended_job;
  to.awaits_plan = from.awaits_plan;
  to.prepared_plan = from.prepared_plan
}

#define IS_ACTIVATED(shard) (shard.state == ACTIVE || shard.state == FROZEN)
#ifdef BUG_SERVES_BEFORE_PLAN
#define SERVES(index) IS_ACTIVATED(shards[index])
#else
#define SERVES(index) (IS_ACTIVATED(shards[index]) && !shards[index].awaits_plan)
#endif
#define MIGRATES(index, expected_state) \
  (!shards[index].awaits_plan && !shards[index].has_ended_job && shards[index].state == expected_state)

#ifdef BUG_DELETES_AT_HANDOFF
#define STATE_AFTER_HANDOFF EMPTY
#else
#define STATE_AFTER_HANDOFF HANDED_OFF
#endif

inline end_job(index, new_state) {
  shards[index].state = new_state;
  shards[index].has_ended_job = true
}

inline hand_off_slot() {
  shards[0].state = STATE_AFTER_HANDOFF;
  shards[0].epoch = HANDOFF_EPOCH
}

proctype run_migration() {
end:
  do
  :: d_step { MIGRATES(0, ACTIVE) -> shards[0].state = FROZEN; has_sent_seal = true }
  :: d_step { MIGRATES(0, FROZEN) && has_sent_prepared -> hand_off_slot(); has_sent_handoff = true }
  :: d_step { MIGRATES(0, FROZEN) -> end_job(0, ACTIVE); has_sent_abort = true }
  :: d_step { MIGRATES(0, HANDED_OFF) && has_sent_confirmation -> end_job(0, EMPTY) }
  :: d_step {
       MIGRATES(1, EMPTY) && has_sent_seal ->
       shards[1].state = PREPARED;
       shards[1].epoch = HANDOFF_EPOCH;
       has_sent_prepared = true
     }
  :: d_step {
       MIGRATES(1, PREPARED) && has_sent_handoff ->
       end_job(1, ACTIVE);
       has_sent_confirmation = true
     }
  :: d_step { MIGRATES(1, PREPARED) && has_sent_abort -> end_job(1, EMPTY) }
  od
}

proctype recover_shard(bit index) {
end:
  do
  :: d_step { recovery_count < MAX_RECOVERY_COUNT -> copy_shard(shards[index], survivors[index]) }
  :: atomic {
       recovery_count < MAX_RECOVERY_COUNT -> recovery_count++;
       has_lost_activation = has_lost_activation || (index == 1 && survivors[1].state == EMPTY &&
                                                     has_sent_confirmation);
       copy_shard(survivors[index], shards[index]);
       if
       :: index == 0 && MIGRATES(0, FROZEN) && has_sent_prepared -> hand_off_slot()
       :: skip
       fi;
       shards[index].awaits_plan = true;
       shards[index].prepared_plan = 0;
       copy_shard(shards[index], survivors[index])
     }
  od
}

#define RANK(index)                    \
  (reports[index].state == EMPTY -> 0 : \
   100 * IS_ACTIVATED(reports[index]) + 2 * reports[index].epoch + 1 - index)
#define IS_RECOVERED (reports[0].awaits_plan || reports[1].awaits_plan)
#define IS_MIGRATING (!IS_RECOVERED && reports[0].state == HANDED_OFF)
// SlotAction::kNone.
#define KEEPS_EPOCH (IS_ACTIVATED(reports[winner]) && !reports[winner].awaits_plan)

#ifdef BUG_PREPARES_WITHOUT_COMPARING
#define MATCHES_REPORT(index) true
#else
#define MATCHES_REPORT(index)                                                                    \
  (shards[index].state == reports[index].state && shards[index].epoch == reports[index].epoch && \
   shards[index].awaits_plan == reports[index].awaits_plan)
#endif

inline prepare_plan(index) {
  d_step {
    MATCHES_REPORT(index) ->
    if
    :: IS_ACTIVATED(shards[index]) -> end_job(index, (index == winner -> ACTIVE : RETAINED))
    :: shards[index].state == EMPTY -> end_job(index, EMPTY)
#ifdef BUG_PLAN_LEAVES_MIGRATION_OPEN
    :: shards[index].state == PREPARED -> skip
#elif defined(BUG_PLAN_DROPS_PREPARED_COPY)
    :: shards[index].state == PREPARED -> end_job(index, EMPTY)
#endif
    :: else -> end_job(index, RETAINED)
    fi;
    shards[index].prepared_plan = plan_count
  }
}

#ifdef BUG_COMMITS_UNPREPARED_PLAN
#define HAS_PREPARED(index, plan) true
#else
#define HAS_PREPARED(index, plan) (shards[index].prepared_plan == plan)
#endif

// An epoch of zero leaves the winner's unchanged.
inline commit_plan(index, plan, winning_index, new_epoch) {
  d_step {
    HAS_PREPARED(index, plan) ->
    if
    :: index == winning_index && new_epoch > 0 ->
       assert(shards[index].state != EMPTY);
       shards[index].state = ACTIVE;
       shards[index].epoch = new_epoch
    :: else -> skip
    fi;
    shards[index].awaits_plan = false;
    shards[index].prepared_plan = 0
  }
}

proctype run_planner() {
  bit first, winner;
  byte plan_epoch;
end:
  do
  :: recovery_count > 0 && plan_count < MAX_PLAN_COUNT ->
     atomic { plan_count++; select(first : 0 .. 1); copy_shard(shards[first], reports[first]) }
     d_step {
       copy_shard(shards[1 - first], reports[1 - first]);
       winner = RANK(1) > RANK(0);
       plan_epoch = (KEEPS_EPOCH -> 0 : HANDOFF_EPOCH + plan_count)
     }
     if
     :: RANK(winner) > 0 && !IS_MIGRATING && (IS_RECOVERED || !KEEPS_EPOCH) ->
        if :: prepare_plan(first) :: goto end fi;
#ifdef BUG_COMMITS_BEFORE_ALL_PREPARE
        if :: commit_plan(first, plan_count, winner, plan_epoch) :: skip fi;
#endif
        if :: prepare_plan(1 - first) :: goto end fi;
        d_step { late_plan = plan_count; late_winner = winner; late_epoch = plan_epoch }
     :: skip
     fi
  od
}

// Delivers the commits of the last plan that both shards have prepared, at any later time.
proctype deliver_commit(bit index) {
end:
  do
  :: atomic { late_plan > 0 && HAS_PREPARED(index, late_plan) ->
              commit_plan(index, late_plan, late_winner, late_epoch) }
  od
}

proctype check_invariants() {
  d_step {
    assert(!SERVES(0) || !SERVES(1));
    assert(shards[0].state != EMPTY || shards[1].state != EMPTY || has_lost_activation)
  }
}

init {
  atomic {
    shards[0].state = ACTIVE;
    shards[0].epoch = 1;
    copy_shard(shards[0], survivors[0]);
    run run_migration();
    run recover_shard(0);
    run recover_shard(1);
    run run_planner();
    run deliver_commit(0);
    run deliver_commit(1);
    run check_invariants()
  }
}

#else

// The paths of the handoff's messages (src/transfer/shard_route.h). Any one link between the six
// nodes breaks at any time, in one or both directions, and may give way to another. Either shard may
// fail over. Each message is repeated until it arrives. Once the faults stop changing, the handoff
// must finish although the last link stays broken.

#define MEMBER_COUNT 3
#define NODE_COUNT (2 * MEMBER_COUNT)
#define MAX_FAULT_COUNT 3
// Offer, progress, sealed chunk, progress, decision and confirmation, from alternating shards.
#define MESSAGE_COUNT 6
#define DECISION_INDEX 4

byte primaries[2] = {0, MEMBER_COUNT};
// A path is named by its first hop, a member of the receiving shard. Both are indexed by sender.
byte selected_hops[2] = {MEMBER_COUNT, 0};  // The receiver's choice.
byte used_hops[2] = {MEMBER_COUNT, 0};      // The choice that the sender has heard of.
byte broken_sender, broken_recipient;       // Equal while no link is broken.
bool is_broken_both_ways;
byte fault_count;
byte delivered_count;

#define LINK_WORKS(sender, recipient)                                           \
  ((sender) == (recipient) ||                                                   \
   !(((sender) == broken_sender && (recipient) == broken_recipient) ||          \
     (is_broken_both_ways && (sender) == broken_recipient && (recipient) == broken_sender)))
#define DIRECT_HOP(shard) primaries[1 - (shard)]
#define HOP(shard, index) ((1 - (shard)) * MEMBER_COUNT + (index))

#ifdef BUG_REPLICAS_DO_NOT_RELAY
#define FORWARDS(shard, hop) ((hop) == DIRECT_HOP(shard))
#else
#define FORWARDS(shard, hop) LINK_WORKS(hop, DIRECT_HOP(shard))
#endif

#define PATH_WORKS(shard, hop) (LINK_WORKS(primaries[shard], hop) && FORWARDS(shard, hop))
#define ANY_PATH_WORKS(shard)                                                \
  (PATH_WORKS(shard, HOP(shard, 0)) || PATH_WORKS(shard, HOP(shard, 1)) ||   \
   PATH_WORKS(shard, HOP(shard, 2)))

// Whether the receiver replaces the selected path when a probe arrives through `hop`.
#define PREFERS_HOP(shard, hop)                                 \
  ((hop) != selected_hops[shard] && PATH_WORKS(shard, hop) &&   \
   ((hop) == DIRECT_HOP(shard) || !PATH_WORKS(shard, selected_hops[shard])))

#ifdef BUG_REPORTS_ON_SELECTED_PATH
#define RECEIVES_REPORT(shard) PATH_WORKS(1 - (shard), used_hops[1 - (shard)])
#else
#define RECEIVES_REPORT(shard) ANY_PATH_WORKS(1 - (shard))
#endif

#ifdef BUG_ASSUMES_SYMMETRIC_LINKS
#define NEXT_HOP(shard) \
  (LINK_WORKS(DIRECT_HOP(shard), primaries[shard]) -> DIRECT_HOP(shard) : used_hops[shard])
#else
#define NEXT_HOP(shard) used_hops[shard]
#endif

#define DELIVERS_MESSAGE(shard) \
  (delivered_count == DECISION_INDEX -> ANY_PATH_WORKS(shard) : PATH_WORKS(shard, NEXT_HOP(shard)))

// The messages that shard `_pid` sends.
active [2] proctype run_direction() {
end:
  do
  :: d_step { PREFERS_HOP(_pid, HOP(_pid, 0)) -> selected_hops[_pid] = HOP(_pid, 0) }
  :: d_step { PREFERS_HOP(_pid, HOP(_pid, 1)) -> selected_hops[_pid] = HOP(_pid, 1) }
  :: d_step { PREFERS_HOP(_pid, HOP(_pid, 2)) -> selected_hops[_pid] = HOP(_pid, 2) }
  :: d_step {
       used_hops[_pid] != selected_hops[_pid] && RECEIVES_REPORT(_pid) ->
       used_hops[_pid] = selected_hops[_pid]
     }
  :: d_step {
       delivered_count < MESSAGE_COUNT && delivered_count % 2 == _pid && DELIVERS_MESSAGE(_pid) ->
       delivered_count++
     }
  od
}

active proctype inject_faults() {
  byte node;
  do
  :: atomic {
       fault_count < MAX_FAULT_COUNT -> fault_count++;
       select(broken_sender : 0 .. NODE_COUNT - 1);
       select(broken_recipient : 0 .. NODE_COUNT - 1);
       select(is_broken_both_ways : 0 .. 1)
     }
  :: atomic {
       fault_count < MAX_FAULT_COUNT -> fault_count++;
       select(node : 0 .. NODE_COUNT - 1);
       primaries[node / MEMBER_COUNT] = node;
       node = 0
     }
  :: break
  od;
  timeout -> assert(delivered_count == MESSAGE_COUNT)
}

#endif
