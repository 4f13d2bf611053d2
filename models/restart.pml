// The restart rule with membership change (src/replication/recovery_floor.h and quorum.h).
//
// Raft runs through a fixed sequence of voter sets. Once, one node restarts with a copy of its disk
// from any earlier moment, probes its peers one at a time, and copies the log from a leader or from
// any peer. A request reads its sender's present state. Votes, acknowledgements and probe replies
// are collected by their recipient and used later, so they can outlive the state that caused them.
// Every write is durable at once. Only safety is checked: one leader per term, and one committed
// entry per index.
//
// With EMPTIED_ID, that node may be emptied once it is removed, and then answers probes under its
// former identity. The floor must still cover the committed changes. That holds even if the third
// voter has heard of no change.
//
// With DISCARDS_PROPOSALS, a leader that wins the next term truncates what it has not committed, as
// after a missed pause (RaftNode::discard_outdated_entries).
//
// With SKIPS_VOTERS, the node skips the silent voters if they and it are no quorum, and votes and
// acknowledgements carry its new address epoch. Without it, it needs every voter, as in format 3.
//
// SUSPEND_VOTER and LIFT_SUSPENSION begin and end a suspension of node 2. With HAS_WITNESS,
// a write-once register may name one other voter as the survivor at any time (membership.h).
// TWO_WITNESSES adds an independent second one. Its checks also pass without MAX_INDEX=1, in minutes.
// RENEW_SUSPENSION replaces one suspension with another in one entry, and SWAP_BESIDE_SUSPENDED also
// replaces node 1 with node 3 in it. Each suspension has its own registers. Node 2 may answer at any time,
// so the reason for its suspension does not matter. RESTARTED_NODES is the bit mask of the nodes that
// may restart. The swap also passes with 1, 2 and 4, in a minute each.
//
// With INFERS_COMMIT, the node ignores the earlier membership if its own disk and the other required
// voter hold the suspension, and the last entry of both is of one term, which is their present one.
//
// check passes: -DREMOVE_VOTER
// check passes: -DADD_THEN_REMOVE_VOTER
// check passes: -DADD_FOURTH_VOTER
// check passes: -DSWAP_ONE_OF_TWO_VOTERS
// check passes: -DSWAP_ONE_OF_THREE_VOTERS
// check passes: -DSWAP_ONE_OF_TWO_VOTERS -DEMPTIED_ID=1
// check passes: -DSWAP_ONE_OF_THREE_VOTERS -DEMPTIED_ID=2 -DMAX_TERM=1
// check fails: -DSWAP_ONE_OF_TWO_VOTERS -DEMPTIED_ID=1 -DBUG_COUNTS_EMPTY_VOTER
// check fails: -DSWAP_ONE_OF_THREE_VOTERS -DEMPTIED_ID=2 -DMAX_TERM=1 -DBUG_COUNTS_EMPTY_VOTER
// check passes: -DREMOVE_VOTER -DDISCARDS_PROPOSALS
// check passes: -DREMOVE_VOTER -DDISCARDS_PROPOSALS -DMAX_TERM=3 -DMAX_INDEX=1
// check fails: -DREMOVE_VOTER -DDISCARDS_PROPOSALS -DMAX_TERM=3 -DMAX_INDEX=1 -DBUG_SKIPS_A_TERM
// check fails: -DREMOVE_VOTER -DBUG_VOTES_BELOW_FLOOR
// check fails: -DREMOVE_VOTER -DBUG_VOTES_AGAIN_IN_FLOOR_TERM
// check fails: -DREMOVE_VOTER -DBUG_PROBES_ONLY_A_MAJORITY
// check fails: -DREMOVE_VOTER -DBUG_PROBES_ONLY_LATEST_VOTERS
// check fails: -DADD_THEN_REMOVE_VOTER -DBUG_LEARNER_PROBES_ONE_VOTER
// check fails: -DADD_THEN_REMOVE_VOTER -DBUG_IGNORES_REPORTED_MEMBERSHIP
// check fails: -DADD_THEN_REMOVE_VOTER -DBUG_QUORUM_OF_LATEST_VOTERS_ONLY
// check fails: -DADD_FOURTH_VOTER -DBUG_UNCOMMITTED_VOTER_CAMPAIGNS
// check fails: -DSWAP_ONE_OF_THREE_VOTERS -DBUG_QUORUM_OF_LATEST_VOTERS_ONLY
// check fails: -DSWAP_ONE_OF_THREE_VOTERS -DBUG_PROBES_NO_SWAPPING_LEARNER
// check passes: -DSKIPS_VOTERS -DADD_THEN_REMOVE_VOTER
// check passes: -DSKIPS_VOTERS -DADD_FOURTH_VOTER
// check passes: -DSKIPS_VOTERS -DSWAP_ONE_OF_THREE_VOTERS
// check passes: -DFIVE_VOTERS
// check fails: -DFIVE_VOTERS -DBUG_COUNTS_OLD_VOTE
// check fails: -DFIVE_VOTERS -DBUG_COUNTS_OLD_ACKNOWLEDGEMENT
// check fails: -DFIVE_VOTERS -DBUG_PROBES_ONLY_A_MAJORITY
// check passes: -DSUSPEND_VOTER
// check passes: -DSUSPEND_VOTER -DHAS_WITNESS
// check passes: -DLIFT_SUSPENSION
// check passes: -DLIFT_SUSPENSION -DHAS_WITNESS
// check fails: -DSUSPEND_VOTER -DBUG_COUNTS_SUSPENDED_VOTER
// check fails: -DSUSPEND_VOTER -DHAS_WITNESS -DBUG_SKIPS_WITHOUT_WITNESS
// check fails: -DSUSPEND_VOTER -DHAS_WITNESS -DBUG_WITNESS_FORGETS
// check fails: -DLIFT_SUSPENSION -DBUG_COUNTS_OLD_ACKNOWLEDGEMENT
// check fails: -DLIFT_SUSPENSION -DBUG_IGNORES_PENDING_CHANGE
// check passes: -DSUSPEND_VOTER -DTWO_WITNESSES -DMAX_INDEX=1
// check passes: -DLIFT_SUSPENSION -DTWO_WITNESSES -DMAX_INDEX=1
// check fails: -DSUSPEND_VOTER -DTWO_WITNESSES -DMAX_INDEX=1 -DBUG_SKIPS_WITH_ONE_WITNESS
// check fails: -DSUSPEND_VOTER -DTWO_WITNESSES -DMAX_INDEX=1 -DBUG_SKIPS_WITH_DIFFERENT_SURVIVORS
// check passes: -DSUSPEND_VOTER -DHAS_WITNESS -DINFERS_COMMIT
// check fails: -DSUSPEND_VOTER -DHAS_WITNESS -DINFERS_COMMIT -DBUG_INFERS_FROM_ONE_LOG
// check passes: -DRENEW_SUSPENSION -DHAS_WITNESS
// check passes: -DSWAP_BESIDE_SUSPENDED -DHAS_WITNESS -DRESTARTED_NODES=8
// check fails: -DRENEW_SUSPENSION -DHAS_WITNESS -DBUG_SKIPS_WITH_OTHER_DECISION
// check fails: -DSWAP_BESIDE_SUSPENDED -DHAS_WITNESS -DRESTARTED_NODES=8 -DBUG_KEEPS_VOTES_OF_FORMER_QUORUM
//
// These show that the rule is not vacuous: the named node can skip a voter.
// check fails: -DFIVE_VOTERS -DREACH_SKIP_BY=2
// check fails: -DSUSPEND_VOTER -DREACH_SKIP_BY=1
// check fails: -DSUSPEND_VOTER -DHAS_WITNESS -DREACH_SKIP_BY=1
// check fails: -DSUSPEND_VOTER -DHAS_WITNESS -DREACH_SKIP_BY=2
// check fails: -DSUSPEND_VOTER -DTWO_WITNESSES -DMAX_INDEX=1 -DREACH_SKIP_BY=1
// check fails: -DSWAP_BESIDE_SUSPENDED -DHAS_WITNESS -DREACH_SKIP_BY=0

// VOTERS is the bit mask of the voters after `change_count` membership entries.
#if defined(REMOVE_VOTER)
#define NODE_COUNT 3
#define MAX_CHANGES 1
#define VOTERS(change_count) (((change_count) == 0 -> 7 : 3))
#elif defined(ADD_THEN_REMOVE_VOTER)
#define NODE_COUNT 3
#define MAX_CHANGES 2
#define VOTERS(change_count) (((change_count) == 0 -> 3 : ((change_count) == 1 -> 7 : 5)))
#elif defined(ADD_FOURTH_VOTER)
#define NODE_COUNT 4
#define MAX_CHANGES 1
#define MAX_INDEX 1
#define VOTERS(change_count) (((change_count) == 0 -> 7 : 15))
#elif defined(SWAP_ONE_OF_TWO_VOTERS)
// All steps of a replacement: set is_swapping, exchange the roles, remove the old member.
#define NODE_COUNT 3
#define MAX_CHANGES 3
#define MAX_INDEX 3
#define VOTERS(change_count) (((change_count) < 2 -> 3 : 5))
#define POSSIBLE_LEADERS(change_count) (((change_count) % 3 == 0 -> VOTERS(change_count) : 7))
#elif defined(SWAP_ONE_OF_THREE_VOTERS)
// The exchange of roles alone.
#define NODE_COUNT 4
#define MAX_CHANGES 1
#define MAX_INDEX 1
#define VOTERS(change_count) (((change_count) == 0 -> 7 : 11))
#ifndef EMPTIED_ID  // Otherwise the old disk predates the replacement, and names no new member.
#define POSSIBLE_LEADERS(change_count) 15
#endif
#elif defined(FIVE_VOTERS)
// By symmetry, only nodes 0 and 1 lead. Node 2 restarts with its initial disk.
#define SKIPS_VOTERS
#define NODE_COUNT 5
#define MAX_CHANGES 1
#define MAX_INDEX 1
#define VOTERS(change_count) 31
#define CANDIDATES 3
#elif defined(SUSPEND_VOTER) || defined(LIFT_SUSPENSION)
#define SKIPS_VOTERS
#define NODE_COUNT 3
#define MAX_CHANGES 1
#define VOTERS(change_count) 7
#ifdef SUSPEND_VOTER
#define IS_SUSPENDED(change_count) ((change_count) == 1)
#else
#define IS_SUSPENDED(change_count) ((change_count) == 0)
#endif
#elif defined(RENEW_SUSPENSION) || defined(SWAP_BESIDE_SUSPENDED)
#define SKIPS_VOTERS
#define MAX_CHANGES 1
#define MAX_INDEX 1
#define IS_SUSPENDED(change_count) true
#define SUSPENSION_INDEX(change_count) (change_count)
#ifdef RENEW_SUSPENSION
#define NODE_COUNT 3
#define VOTERS(change_count) 7
#else
#define NODE_COUNT 4
#define VOTERS(change_count) (((change_count) == 0 -> 7 : 13))
#define POSSIBLE_LEADERS(change_count) 15
#endif
#endif

#ifdef TWO_WITNESSES
#define HAS_WITNESS
#endif
#ifndef CANDIDATES
#define CANDIDATES 31
#endif
#ifndef RESTARTED_NODES
#define RESTARTED_NODES 31
#endif
#ifndef IS_SUSPENDED
#define IS_SUSPENDED(change_count) false
#endif
#ifndef SUSPENSION_INDEX
#define SUSPENSION_INDEX(change_count) 0
#endif

// The voters, and both members of a replacement that is swapping.
#ifndef POSSIBLE_LEADERS
#define POSSIBLE_LEADERS(change_count) VOTERS(change_count)
#endif
#ifdef BUG_PROBES_NO_SWAPPING_LEARNER
#define PROBED_NODES(change_count) VOTERS(change_count)
#else
#define PROBED_NODES(change_count) POSSIBLE_LEADERS(change_count)
#endif

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif

#define NOBODY NODE_COUNT
#define BIT(id) (1 << (id))
#define HAS(node_mask, id) (((node_mask) >> (id)) & 1)
#define COUNT(node_mask) \
  (HAS(node_mask, 0) + HAS(node_mask, 1) + HAS(node_mask, 2) + HAS(node_mask, 3) + \
   HAS(node_mask, 4))
#define MAX(left, right) (((left) > (right) -> (left) : (right)))
#define IS_MAJORITY(node_mask, voters) (2 * COUNT((node_mask) & (voters)) > COUNT(voters))

// The voters that every quorum includes during a suspension. A leader needs a voter until
// either witness has named the other one. A recovering node relies on a voter only once both
// witnesses have named it.
#define SURVIVOR(change_count, witness_index) \
  survivor_masks[2 * SUSPENSION_INDEX(change_count) + (witness_index)]
#define UNSUSPENDED_VOTERS(change_count) (VOTERS(change_count) & ~BIT(2))
#define NAMED_VOTERS(change_count) (SURVIVOR(change_count, 0) | SURVIVOR(change_count, 1))
#ifdef BUG_COUNTS_SUSPENDED_VOTER
#define REQUIRED_VOTERS(change_count) 0
#else
#define REQUIRED_VOTERS(change_count) \
  ((NAMED_VOTERS(change_count) == 0 -> UNSUSPENDED_VOTERS(change_count) : \
    (COUNT(NAMED_VOTERS(change_count)) == 1 -> NAMED_VOTERS(change_count) : 0)))
#endif
#if !defined(HAS_WITNESS) || defined(BUG_SKIPS_WITHOUT_WITNESS)
#define PROVEN_REQUIRED_VOTERS(change_count) UNSUSPENDED_VOTERS(change_count)
#elif defined(BUG_SKIPS_WITH_ONE_WITNESS)
#define PROVEN_REQUIRED_VOTERS(change_count) REQUIRED_VOTERS(change_count)
#elif defined(BUG_SKIPS_WITH_DIFFERENT_SURVIVORS)
#define PROVEN_REQUIRED_VOTERS(change_count) SURVIVOR(change_count, 1)
#elif defined(BUG_SKIPS_WITH_OTHER_DECISION)
#define PROVEN_REQUIRED_VOTERS(change_count) SURVIVOR(0, 0)
#else
#define PROVEN_REQUIRED_VOTERS(change_count) (SURVIVOR(change_count, 0) & SURVIVOR(change_count, 1))
#endif
#define IS_QUORUM(node_mask, change_count, required_mask) \
  (IS_MAJORITY(node_mask, VOTERS(change_count)) && \
   (!IS_SUSPENDED(change_count) || ((node_mask) & required_mask) == required_mask))
#define MAY_BE_QUORUM(node_mask, change_count) \
  IS_QUORUM(node_mask, change_count, PROVEN_REQUIRED_VOTERS(change_count))
#define CAN_SURVIVE(change_count) \
  (HAS(UNSUSPENDED_VOTERS(change_count), self) && SURVIVOR(change_count, 1) == 0)

// Positions compare by term and then by index.
#define POSITION(id, log_index) (nodes[id].terms[log_index] * 8 + (log_index))
#define LAST(id) POSITION(id, nodes[id].last_index)
#define COMMITTED_CHANGES(id) nodes[id].change_counts[nodes[id].commit_index]
#define LATEST_CHANGES(id) nodes[id].change_counts[nodes[id].last_index]
#define IS_PROBING(id) (recovering_id == (id) && !recovery.has_floor)
#define IS_COPYING(id) (recovering_id == (id) && recovery.has_floor)
// The first leader has committed an entry of its term before the model starts.
#define IS_ESTABLISHED(id) \
  (nodes[id].term == 1 || nodes[id].terms[nodes[id].commit_index] == nodes[id].term)

#ifdef BUG_SKIPS_A_TERM
#define FOLLOWS_OUTDATED_TERM(id) true
#else
#define FOLLOWS_OUTDATED_TERM(id) (nodes[id].outdated_term + 1 == nodes[id].term)
#endif

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Node {
  byte term = 1;
  bool has_voted = true;
  byte last_index;
  byte commit_index;
  byte terms[MAX_INDEX + 1];
  byte change_counts[MAX_INDEX + 1];  // Membership entries through each index.
  byte missed_position;               // HardState::missed_membership_position.
  bool is_empty;

  // Lost in a restart.
  mtype role = FOLLOWER;
  byte vote_mask;
  byte match_indexes[NODE_COUNT];
#ifdef DISCARDS_PROPOSALS
  byte outdated_term;
#endif
};

// What the recovering node has collected.
typedef Recovery {
  byte reported_mask;
  byte term;
  byte last_positions[NODE_COUNT];
  byte commit_position;
  byte committed_changes;
  byte change_positions[MAX_CHANGES + 1];  // Of the reporters' latest memberships.
  byte missed_position;
#ifdef INFERS_COMMIT
  byte suspension_terms[NODE_COUNT];  // Zero unless the node satisfies that condition.
#endif
  bool has_empty_report;
  bool has_floor;
  byte floor_position;
};

Node nodes[NODE_COUNT + 1];  // The last one is the copy of a disk.
#define DISK_COPY NODE_COUNT
byte copied_id = NOBODY;
byte recovering_id = NOBODY;
bool has_restarted;
Recovery recovery;
// The witnesses' registers. By symmetry, the first is written first. A single witness writes both.
byte survivor_masks[2 * (SUSPENSION_INDEX(1) + 1)];
#ifdef SKIPS_VOTERS
byte restarted_id = NOBODY;
byte epoch_mask;  // The nodes that know the new address epoch of restarted_id.
#endif

byte elected_terms = BIT(1);
byte committed_terms[MAX_INDEX + 1];
byte removal_position;  // Committed before the removed node was emptied.

// The nodes of the present step, and temporary values within a d_step.
byte self, peer;
hidden byte log_index, other, node_mask, voters, matched_index, floor_position, is_satisfied;

inline become_follower(id) {
  nodes[id].role = FOLLOWER;
  nodes[id].vote_mask = 0;
  for (other : 0 .. NODE_COUNT - 1) {
    nodes[id].match_indexes[other] = 0
  }
}

inline observe_term(id, new_term) {
  if
  :: new_term > nodes[id].term ->
    nodes[id].term = new_term;
    nodes[id].has_voted = false;
    become_follower(id)
  :: else
  fi
}

inline copy_disk(target, source) {
  nodes[target].term = nodes[source].term;
  nodes[target].last_index = nodes[source].last_index;
  nodes[target].commit_index = nodes[source].commit_index;
  for (log_index : 1 .. MAX_INDEX) {
    nodes[target].terms[log_index] = nodes[source].terms[log_index];
    nodes[target].change_counts[log_index] = nodes[source].change_counts[log_index]
  }
}

inline truncate_log(id, new_last_index) {
  nodes[id].last_index = new_last_index;
  for (log_index : new_last_index + 1 .. MAX_INDEX) {
    nodes[id].terms[log_index] = 0;
    nodes[id].change_counts[log_index] = 0
  }
}

// Sets is_satisfied to whether `node_mask` is a quorum for `self`.
inline check_quorum() {
  other = LATEST_CHANGES(self);
  is_satisfied = IS_QUORUM(node_mask, other, REQUIRED_VOTERS(other));
#ifndef BUG_QUORUM_OF_LATEST_VOTERS_ONLY
  other = COMMITTED_CHANGES(self);
  is_satisfied = is_satisfied && IS_QUORUM(node_mask, other, REQUIRED_VOTERS(other))
#endif
}

// `peer` learns the epoch if `self` knows it, and drops the promises of the earlier process.
inline send_epoch() {
#ifdef SKIPS_VOTERS
  if
  :: HAS(epoch_mask, self) && !HAS(epoch_mask, peer) ->
    epoch_mask = epoch_mask | BIT(peer);
#ifndef BUG_COUNTS_OLD_VOTE
    nodes[peer].vote_mask = nodes[peer].vote_mask & ~BIT(restarted_id);
#endif
#ifndef BUG_COUNTS_OLD_ACKNOWLEDGEMENT
    nodes[peer].match_indexes[restarted_id] = 0
#endif
  :: else
  fi
#else
  skip
#endif
}

inline append_entry(is_change) {
  log_index = nodes[self].last_index + 1;
  nodes[self].terms[log_index] = nodes[self].term;
  nodes[self].change_counts[log_index] = nodes[self].change_counts[log_index - 1] + is_change;
  nodes[self].last_index = log_index
}

inline find_matched_index() {
  matched_index = 0;
  for (log_index : 1 .. nodes[peer].last_index) {
    matched_index =
        (nodes[self].terms[log_index] == nodes[peer].terms[log_index] -> log_index : matched_index)
  }
}

// Copies the first entry of `peer` that `self` lacks. A membership entry shows that the one before
// it is committed.
inline copy_entry() {
  observe_term(self, nodes[peer].term);
  find_matched_index();
  if
  :: matched_index < nodes[peer].last_index ->
    assert(matched_index >= nodes[self].commit_index);
    matched_index++;
    truncate_log(self, matched_index);
    nodes[self].terms[matched_index] = nodes[peer].terms[matched_index];
    nodes[self].change_counts[matched_index] = nodes[peer].change_counts[matched_index];
    do
    :: COMMITTED_CHANGES(self) + 1 < LATEST_CHANGES(self) -> nodes[self].commit_index++
    :: else -> break
    od
  :: else
  fi
}

inline start_election() {
#ifdef DISCARDS_PROPOSALS
  if
  :: nodes[self].role == LEADER && IS_ESTABLISHED(self) ->
    nodes[self].outdated_term = nodes[self].term
  :: else
  fi;
#endif
  become_follower(self);
  nodes[self].term++;
  nodes[self].has_voted = true;
  nodes[self].role = CANDIDATE;
  nodes[self].vote_mask = BIT(self)
}

inline handle_vote_request() {
  observe_term(self, nodes[peer].term);
  if
  :: !nodes[self].has_voted && LAST(peer) >= LAST(self) ->
    nodes[self].has_voted = true;
    send_epoch();
    nodes[peer].vote_mask = nodes[peer].vote_mask | BIT(self)
  :: else
  fi
}

inline count_votes() {
  node_mask = nodes[self].vote_mask;
  check_quorum();
  if
  :: is_satisfied ->
    assert(!HAS(elected_terms, nodes[self].term));
    elected_terms = elected_terms | BIT(nodes[self].term);
#ifdef DISCARDS_PROPOSALS
    if
    :: nodes[self].outdated_term != 0 && FOLLOWS_OUTDATED_TERM(self) ->
      truncate_log(self, nodes[self].commit_index)
    :: else
    fi;
#endif
    nodes[self].role = LEADER;
    nodes[self].vote_mask = 0
  :: else
  fi
}

inline handle_append() {
  become_follower(self);
  copy_entry();
  send_epoch();
  nodes[peer].match_indexes[self] = matched_index
}

inline learn_commit() {
  observe_term(self, nodes[peer].term);
  find_matched_index();
  log_index =
      (nodes[peer].commit_index < matched_index -> nodes[peer].commit_index : matched_index);
#ifndef BUG_KEEPS_VOTES_OF_FORMER_QUORUM
  // Only the former voters may know that one of these votes is lost.
  if
  :: nodes[self].role == CANDIDATE && nodes[self].change_counts[log_index] > COMMITTED_CHANGES(self) ->
    nodes[self].vote_mask = BIT(self)
  :: else
  fi;
#endif
  nodes[self].commit_index = MAX(nodes[self].commit_index, log_index)
}

// Commits the first uncommitted entry of the leader's term, if a quorum has acknowledged it.
inline advance_commit() {
  matched_index = nodes[self].commit_index + 1;
  do
  :: nodes[self].terms[matched_index] != nodes[self].term -> matched_index++
  :: else -> break
  od;
  node_mask = BIT(self);
  for (other : 0 .. NODE_COUNT - 1) {
    node_mask = node_mask | ((nodes[self].match_indexes[other] >= matched_index) << other)
  }
  check_quorum();
  if
  :: is_satisfied ->
    nodes[self].commit_index = matched_index;
    for (log_index : 1 .. matched_index) {
      assert(committed_terms[log_index] == 0 ||
             committed_terms[log_index] == nodes[self].terms[log_index]);
      committed_terms[log_index] = nodes[self].terms[log_index]
    }
  :: else
  fi
}

inline record_membership(id) {
  if
  :: POSITION(id, nodes[id].commit_index) > recovery.commit_position ->
    recovery.commit_position = POSITION(id, nodes[id].commit_index);
    recovery.committed_changes = COMMITTED_CHANGES(id)
  :: else
  fi;
  other = LATEST_CHANGES(id);
  log_index = 0;
  do
  :: nodes[id].change_counts[log_index] < other -> log_index++
  :: else -> break
  od;
  recovery.change_positions[other] = MAX(recovery.change_positions[other], POSITION(id, log_index))
}

inline record_log(id) {
  recovery.reported_mask = recovery.reported_mask | BIT(id);
  recovery.term = MAX(recovery.term, nodes[id].term);
#ifdef INFERS_COMMIT
  recovery.suspension_terms[id] =
      (LATEST_CHANGES(id) == 1 && nodes[id].terms[nodes[id].last_index] == nodes[id].term ->
       nodes[id].term : 0);
#endif
  recovery.last_positions[id] = LAST(id)
}

inline restart_node() {
  become_follower(self);
  copy_disk(self, DISK_COPY);
  truncate_log(DISK_COPY, 0);
  nodes[DISK_COPY].term = 1;
  nodes[DISK_COPY].commit_index = 0;
  nodes[self].has_voted = true;
  nodes[self].missed_position = 0;
#ifdef DISCARDS_PROPOSALS
  nodes[self].outdated_term = 0;
#endif
  copied_id = NOBODY;
  has_restarted = true;
  recovering_id = self;
#ifdef SKIPS_VOTERS
  restarted_id = self;
  epoch_mask = BIT(self);
#endif
  record_log(self);
  record_membership(self)
}

inline probe_peer() {
  nodes[peer].match_indexes[self] = 0;
  send_epoch();
  record_log(peer);
  recovery.has_empty_report = recovery.has_empty_report || nodes[peer].is_empty;
  recovery.missed_position = MAX(recovery.missed_position, nodes[peer].missed_position);
#ifndef BUG_IGNORES_REPORTED_MEMBERSHIP
  record_membership(peer)
#endif
}

inline find_possible_voters() {
  voters = PROBED_NODES(recovery.committed_changes);
  for (other : 1 .. MAX_CHANGES) {
    if
    :: recovery.change_positions[other] > recovery.commit_position ->
#ifdef BUG_PROBES_ONLY_LATEST_VOTERS
      voters = PROBED_NODES(other)
#else
      voters = voters | PROBED_NODES(other)
#endif
    :: else
    fi
  }
}

// Clears the reports, which merges equivalent states.
inline adopt_floor() {
  assert(floor_position >= removal_position);
  recovery.has_floor = true;
  recovery.floor_position = floor_position;
  recovery.missed_position = 0;
  for (other : 0 .. NODE_COUNT - 1) {
#ifdef INFERS_COMMIT
    recovery.suspension_terms[other] = 0;
#endif
    recovery.last_positions[other] = 0
  }
  nodes[self].term = recovery.term;
#ifdef BUG_VOTES_AGAIN_IN_FLOOR_TERM
  nodes[self].has_voted = false;
#endif
  for (other : 1 .. MAX_CHANGES) {
    recovery.change_positions[other] = 0
  }
  recovery.reported_mask = 0;
  recovery.term = 0;
  recovery.commit_position = 0;
  recovery.committed_changes = 0
}

// Sets is_satisfied to whether `self` and the silent nodes are a quorum of no possible membership.
inline check_silent_voters() {
  node_mask = (31 & ~recovery.reported_mask) | BIT(self);
  is_satisfied = !MAY_BE_QUORUM(node_mask, recovery.committed_changes);
#if defined(BUG_INFERS_FROM_ONE_LOG)
  is_satisfied = is_satisfied || (recovery.commit_position < recovery.change_positions[1] &&
                                  self != 2 && recovery.suspension_terms[1 - self] != 0);
#elif defined(INFERS_COMMIT)
  is_satisfied = is_satisfied || (recovery.commit_position < recovery.change_positions[1] &&
                                  self != 2 && recovery.suspension_terms[0] != 0 &&
                                  recovery.suspension_terms[0] == recovery.suspension_terms[1]);
#endif
#ifndef BUG_IGNORES_PENDING_CHANGE
  for (other : 1 .. MAX_CHANGES) {
    is_satisfied = is_satisfied && (recovery.change_positions[other] <= recovery.commit_position ||
                                    !MAY_BE_QUORUM(node_mask, other))
  }
#endif
#ifdef REACH_SKIP_BY
  assert(!(is_satisfied && self == REACH_SKIP_BY && (recovery.reported_mask & voters) != voters));
#endif
  is_satisfied = is_satisfied || (recovery.reported_mask & voters) == voters
}

inline compute_floor() {
  find_possible_voters();
#ifdef BUG_PROBES_ONLY_A_MAJORITY
  is_satisfied = IS_MAJORITY(recovery.reported_mask, voters);
#elif defined(BUG_LEARNER_PROBES_ONE_VOTER)
  is_satisfied = (recovery.reported_mask & voters) == voters ||
                 (!HAS(voters, self) && (recovery.reported_mask & voters) != 0);
#elif defined(SKIPS_VOTERS)
  check_silent_voters();
#else
  is_satisfied = (recovery.reported_mask & voters) == voters;
#endif
  floor_position = recovery.commit_position;
  for (other : 0 .. NODE_COUNT - 1) {
    floor_position = MAX(floor_position, HAS(voters, other) * recovery.last_positions[other])
  }
  is_satisfied = is_satisfied && floor_position >= recovery.missed_position;
#if defined(EMPTIED_ID) && !defined(BUG_COUNTS_EMPTY_VOTER)
  is_satisfied = is_satisfied && !(HAS(voters, EMPTIED_ID) && recovery.has_empty_report);
#endif
  if
  :: is_satisfied -> adopt_floor()
  :: else
  fi
}

inline complete_recovery() {
  recovering_id = NOBODY;
  recovery.has_floor = false;
  recovery.floor_position = 0
}

#ifdef BUG_UNCOMMITTED_VOTER_CAMPAIGNS
#define IS_ELIGIBLE(id) HAS(VOTERS(LATEST_CHANGES(id)), id)
#else
#define IS_ELIGIBLE(id) \
  HAS(CANDIDATES & POSSIBLE_LEADERS(LATEST_CHANGES(id)) & POSSIBLE_LEADERS(COMMITTED_CHANGES(id)) & \
      (VOTERS(LATEST_CHANGES(id)) | VOTERS(COMMITTED_CHANGES(id))), id)
#endif

#ifdef BUG_VOTES_BELOW_FLOOR
#define HAS_REACHED_FLOOR(id) true
#else
#define HAS_REACHED_FLOOR(id) (LAST(id) >= recovery.floor_position)
#endif

#define CAN_APPEND(id) (nodes[id].role == LEADER && nodes[id].last_index < MAX_INDEX)
#define CAN_CHANGE_MEMBERSHIP(id) \
  (CAN_APPEND(id) && IS_ESTABLISHED(id) && LATEST_CHANGES(id) == COMMITTED_CHANGES(id) && \
   LATEST_CHANGES(id) < MAX_CHANGES && HAS(POSSIBLE_LEADERS(LATEST_CHANGES(id) + 1), id))
#define HAS_UNCOMMITTED_ENTRY(id) \
  (nodes[id].role == LEADER && nodes[id].commit_index < nodes[id].last_index && \
   nodes[id].terms[nodes[id].last_index] == nodes[id].term)
#define IS_PEER_IN_ROLE(expected_role) \
  (nodes[peer].role == expected_role && nodes[peer].term >= nodes[self].term)

#ifdef EMPTIED_ID
#define COMMIT(id) POSITION(id, nodes[id].commit_index)
#define CAN_EMPTY_NODE \
  (self == EMPTIED_ID && copied_id != self && !has_restarted && \
   COMMITTED_CHANGES(peer) == MAX_CHANGES)

inline empty_node() {
  become_follower(self);
  truncate_log(self, 0);
  nodes[self].term = 1;
  nodes[self].commit_index = 0;
  nodes[self].missed_position = 0;
  nodes[self].is_empty = true;
  removal_position = COMMIT(peer)
}
#endif

#define STEP(condition, action) d_step { condition -> action; skip }

inline take_local_step() {
  if
  :: STEP(recovering_id != self && nodes[self].term < MAX_TERM && IS_ELIGIBLE(self),
          start_election())
  :: STEP(nodes[self].role == CANDIDATE, count_votes())
  :: STEP(CAN_APPEND(self), append_entry(0))
#ifndef FIVE_VOTERS
  :: STEP(CAN_CHANGE_MEMBERSHIP(self), append_entry(1))
#endif
  :: STEP(HAS_UNCOMMITTED_ENTRY(self), advance_commit())
  :: STEP(HAS(RESTARTED_NODES, self) && !has_restarted && copied_id == NOBODY,
          copied_id = self; copy_disk(DISK_COPY, self))
#ifdef BUG_WITNESS_FORGETS
  :: STEP(self != 2, survivor_masks[0] = BIT(self); survivor_masks[1] = BIT(self))
#elif defined(TWO_WITNESSES)
  :: STEP(CAN_SURVIVE(0), SURVIVOR(0, SURVIVOR(0, 0) != 0) = BIT(self))
#elif defined(HAS_WITNESS)
  :: STEP(CAN_SURVIVE(0), SURVIVOR(0, 0) = BIT(self); SURVIVOR(0, 1) = BIT(self))
#if SUSPENSION_INDEX(1) == 1
  :: STEP(CAN_SURVIVE(1), SURVIVOR(1, 0) = BIT(self); SURVIVOR(1, 1) = BIT(self))
#endif
#endif
  :: STEP(copied_id == self, restart_node())
  :: STEP(IS_PROBING(self), compute_floor())
  :: STEP(IS_COPYING(self) && HAS_REACHED_FLOOR(self), complete_recovery())
  :: skip
  fi
}

inline take_step_with_peer() {
  if
  :: STEP(IS_PEER_IN_ROLE(CANDIDATE) && recovering_id != self, handle_vote_request())
  :: STEP(IS_PEER_IN_ROLE(LEADER) && !IS_PROBING(self), handle_append())
#ifndef FIVE_VOTERS  // Only a membership change depends on a follower's commit index.
  :: STEP(nodes[peer].commit_index > nodes[self].commit_index && !IS_PROBING(self), learn_commit())
#endif
  :: STEP(IS_PROBING(self) && !HAS(recovery.reported_mask, peer), probe_peer())
  :: STEP(IS_COPYING(self) && LAST(peer) >= recovery.floor_position && LAST(peer) > LAST(self),
          copy_entry())
#ifdef EMPTIED_ID
  :: STEP(COMMITTED_CHANGES(peer) == MAX_CHANGES && COMMIT(peer) > LAST(self),
          nodes[self].missed_position = COMMIT(peer))
  :: STEP(CAN_EMPTY_NODE, empty_node())
#endif
  :: skip
  fi
}

init {
  atomic {
    select (self : 0 .. NODE_COUNT - 1);
    nodes[self].role = (HAS(VOTERS(0) & CANDIDATES, self) -> LEADER : FOLLOWER);
#ifdef FIVE_VOTERS
    copied_id = 2;
#endif
    self = 0
  }
  do
  :: atomic {
      select (self : 0 .. NODE_COUNT - 1);
      select (peer : 0 .. NODE_COUNT - 1);
      if
      :: nodes[self].is_empty
      :: !nodes[self].is_empty && self == peer -> take_local_step()
      :: else -> take_step_with_peer()
      fi;
      self = 0;
      peer = 0
    }
  od
}
