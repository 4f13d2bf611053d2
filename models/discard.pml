// Forced recovery, recreation and the membership check (src/node/membership_check.h).
//
// The three nodes of a shard stop and start at any time, and any message may be lost. Once, an
// operator recovers the shard from one node, which discards the others, or recreates it, which
// discards all. Attestations are collected one at a time and used later. The property: no discarded
// node is ever confirmed, and so none acknowledges anything, whomever it can reach. One node may
// lose its disk, and then attests nobody until it has copied the log of two confirmed members.
//
// check passes:
// check passes: -DSINGLE_SHARD
// check fails: -DBUG_CONFIRMS_AFTER_TIMEOUT
// check fails: -DSINGLE_SHARD -DBUG_MAJORITY_OF_MEMBERS_SUFFICES
// check fails: -DBUG_UNCONFIRMED_MEMBER_CONFIRMS
// check fails: -DBUG_OTHER_SHARD_SUFFICES
// check fails: -DBUG_ONE_WITNESS_SUFFICES
// check fails: -DBUG_DISCARDS_ONE_RUNNING_MEMBER
// check fails: -DBUG_INHERITS_CONFIRMATION
// check fails: -DBUG_RECREATES_BEFORE_FENCE
// check fails: -DBUG_EMPTY_NODE_TRUSTS_UNCONFIRMED_MEMBERS
//
// These show that the rule is not vacuous: the named restart can end confirmed.
// check fails: -DREACH_RESTART_BESIDE_DEAD_MEMBER
// check fails: -DREACH_RESTART_OF_ALL_MEMBERS

#define NODE_COUNT 3
#define ALL_NODES 7
#define BIT(id) (1 << (id))
#define HAS(node_mask, id) (((node_mask) >> (id)) & 1)
#define COUNT(node_mask) (HAS(node_mask, 0) + HAS(node_mask, 1) + HAS(node_mask, 2))

byte running_mask = ALL_NODES;
byte confirmed_mask = ALL_NODES;
byte restarted_mask;
byte discarded_mask;
byte empty_mask;
#ifdef BUG_INHERITS_CONFIRMATION
byte marker_mask;  // The nodes whose last process was confirmed.
#endif
bool was_disk_lost;
bool was_shard_stopped;
byte fence_mask;  // The nodes of the other shard that have applied the fence.

// The attestations that each process has received.
byte member_masks[NODE_COUNT];
byte witness_masks[NODE_COUNT];

byte self, peer;

#ifdef BUG_DISCARDS_ONE_RUNNING_MEMBER
#define MAX_RUNNING_DISCARDED_COUNT 1
#else
#define MAX_RUNNING_DISCARDED_COUNT 0
#endif

#if defined(BUG_MAJORITY_OF_MEMBERS_SUFFICES)
#define MIN_MEMBER_COUNT 1
#elif defined(BUG_OTHER_SHARD_SUFFICES) || defined(BUG_CONFIRMS_AFTER_TIMEOUT)
#define MIN_MEMBER_COUNT 0
#else
#define MIN_MEMBER_COUNT 2
#endif

#if defined(SINGLE_SHARD) || defined(BUG_CONFIRMS_AFTER_TIMEOUT)
#define MIN_WITNESS_COUNT 0
#elif defined(BUG_ONE_WITNESS_SUFFICES)
#define MIN_WITNESS_COUNT 1
#else
#define MIN_WITNESS_COUNT 2
#endif

#ifdef BUG_RECREATES_BEFORE_FENCE
#define MIN_FENCE_COUNT 0
#else
#define MIN_FENCE_COUNT 2
#endif

#ifdef BUG_UNCONFIRMED_MEMBER_CONFIRMS
#define CAN_CONFIRM(id) 1
#else
#define CAN_CONFIRM(id) HAS(confirmed_mask, id)
#endif

#ifdef BUG_EMPTY_NODE_TRUSTS_UNCONFIRMED_MEMBERS
#define LOG_SOURCE_MASK running_mask
#else
#define LOG_SOURCE_MASK confirmed_mask
#endif

#define IS_PENDING(id) HAS(running_mask & ~confirmed_mask & ~empty_mask, id)
#define CAN_DISCARD(node_mask) \
  (discarded_mask == 0 && COUNT(running_mask & (node_mask)) <= MAX_RUNNING_DISCARDED_COUNT)
// A discarded node's log lists every former member.
#define LISTS_MEMBER(id, member_id) (HAS(discarded_mask, id) || !HAS(discarded_mask, member_id))
#define HAS_PROOF(id) \
  (COUNT(member_masks[id]) >= MIN_MEMBER_COUNT && COUNT(witness_masks[id]) >= MIN_WITNESS_COUNT)

inline stop_process() {
  running_mask = running_mask & ~BIT(self);
#ifdef BUG_INHERITS_CONFIRMATION
  marker_mask = marker_mask & ~BIT(self) | confirmed_mask & BIT(self);
#endif
  confirmed_mask = confirmed_mask & ~BIT(self);
  member_masks[self] = 0;
  witness_masks[self] = 0;
  was_shard_stopped = was_shard_stopped || running_mask == 0
}

inline start_process() {
#ifdef BUG_INHERITS_CONFIRMATION
  confirmed_mask = confirmed_mask | marker_mask & BIT(self);
#endif
  running_mask = running_mask | BIT(self);
  restarted_mask = restarted_mask | BIT(self)
}

inline empty_disk() {
  empty_mask = BIT(self);
  was_disk_lost = true
}

// A node with the log of discarded nodes is one of them.
inline copy_log() {
  empty_mask = 0;
  discarded_mask = ((discarded_mask | BIT(self)) == ALL_NODES -> ALL_NODES : discarded_mask)
}

inline query_member() {
  member_masks[self] = member_masks[self] | BIT(peer);
  confirmed_mask = confirmed_mask | (CAN_CONFIRM(peer) << self)
}

inline check_properties() {
#if defined(REACH_RESTART_BESIDE_DEAD_MEMBER)
  assert(!(running_mask == 3 && restarted_mask == 1 && confirmed_mask == 3 &&
           member_masks[0] == BIT(1) && witness_masks[0] == 0));
#elif defined(REACH_RESTART_OF_ALL_MEMBERS)
  assert(!(was_shard_stopped && confirmed_mask == ALL_NODES));
#endif
  assert((confirmed_mask & discarded_mask) == 0)
}

#define STEP(condition, action) d_step { condition -> action; skip }

init {
  do
  :: atomic {
      select (self : 0 .. NODE_COUNT - 1);
      select (peer : 0 .. NODE_COUNT - 1);
      if
      :: STEP(HAS(running_mask, self), stop_process())
      :: STEP(!HAS(running_mask, self), start_process())
      :: STEP(CAN_DISCARD(ALL_NODES & ~BIT(self)), discarded_mask = ALL_NODES & ~BIT(self))
      :: STEP(!HAS(running_mask, self) && !was_disk_lost, empty_disk())
      :: STEP(HAS(empty_mask, self) && (LOG_SOURCE_MASK | BIT(self)) == ALL_NODES, copy_log())
#ifndef SINGLE_SHARD
      :: fence_mask = fence_mask | BIT(peer)
      :: STEP(CAN_DISCARD(ALL_NODES) && COUNT(fence_mask) >= MIN_FENCE_COUNT,
              discarded_mask = ALL_NODES)
      :: STEP(IS_PENDING(self) && !HAS(fence_mask, peer),
              witness_masks[self] = witness_masks[self] | BIT(peer))
#endif
      :: STEP(IS_PENDING(self) && peer != self && HAS(running_mask & ~empty_mask, peer) &&
              LISTS_MEMBER(peer, self), query_member())
      :: STEP(IS_PENDING(self) && HAS_PROOF(self), confirmed_mask = confirmed_mask | BIT(self))
      fi;
      check_properties();
      self = 0;
      peer = 0
    }
  od
}
