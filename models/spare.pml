// The claim of one spare by two shards (src/node/spare_node.h and shard_repairer.h).
//
// A message that has been sent may arrive at any later time, any number of times, or never. A shard
// may give up at any step, and a failover may drop its uncommitted addition of the spare. The claim
// may expire at any time, and the spare may restart with whatever its disk holds.
//
// It checks that the spare grants a second shard's claim only after the first has expired, that it
// never joins another shard than its claimant, and that it joins a claimant only after that shard
// has committed the addition. No state keeps an abandoned claim, because expiry is always enabled.
//
// check passes:
// check fails: -DBUG_GRANTS_EVERY_CLAIM
// check fails: -DBUG_REPLIES_BEFORE_SYNC
// check fails: -DBUG_JOINS_ANY_SHARD
// check fails: -DBUG_JOINS_BEFORE_COMMIT

#define SHARD_COUNT 2
#define NOBODY SHARD_COUNT

mtype = { IDLE, CLAIMING, APPENDED, COMMITTED };

typedef Shard {
  mtype stage = IDLE;
  bool has_ever_committed;

  // Messages that have been sent.
  bool has_sent_claim;
  bool has_sent_record;  // A claim whose shard record lists the spare.
  bool has_sent_append;
  bool has_grant;
};

Shard shards[SHARD_COUNT];

byte claimant = NOBODY;
byte stored_claimant = NOBODY;
bool is_listed[SHARD_COUNT];  // In the spare's map.
byte joined_shard = NOBODY;

byte grantee = NOBODY;  // The shard whose granted claim has not expired. Only assertions read it.

#ifdef BUG_GRANTS_EVERY_CLAIM
#define CAN_ACCEPT true
#else
#define CAN_ACCEPT (claimant == NOBODY)
#endif

#ifdef BUG_REPLIES_BEFORE_SYNC
#define CAN_REPLY true
#else
#define CAN_REPLY (stored_claimant == claimant)
#endif

// Without a claim, a spare is an ordinary empty node, which `replace-node` can use.
#if defined(BUG_JOINS_ANY_SHARD)
#define CAN_JOIN(id) (claimant != id || is_listed[id])
#elif defined(BUG_JOINS_BEFORE_COMMIT)
#define CAN_JOIN(id) (claimant == NOBODY || claimant == id)
#else
#define CAN_JOIN(id) (claimant == NOBODY || (claimant == id && is_listed[id]))
#endif

#define STEP(condition, action) d_step { condition -> action }

active [SHARD_COUNT] proctype run_shard() {
  do
  :: STEP(shards[_pid].stage == IDLE,
          shards[_pid].stage = CLAIMING; shards[_pid].has_sent_claim = true)
  :: STEP(shards[_pid].stage == CLAIMING && shards[_pid].has_grant,
          shards[_pid].stage = APPENDED; shards[_pid].has_sent_append = true)
  :: STEP(shards[_pid].stage == APPENDED,
          shards[_pid].stage = COMMITTED; shards[_pid].has_ever_committed = true)
  :: STEP(shards[_pid].stage == COMMITTED, shards[_pid].has_sent_record = true)
  :: STEP(shards[_pid].stage != IDLE, shards[_pid].stage = IDLE)
  od
}

inline grant_claim(id) {
  assert(grantee == NOBODY || grantee == id);
  grantee = id;
  shards[id].has_grant = true
}

inline join_shard(id) {
  assert(grantee == NOBODY || (grantee == id && shards[id].has_ever_committed));
  joined_shard = id
}

inline restart_spare() {
  claimant = stored_claimant;
  is_listed[0] = false;
  is_listed[1] = false
}

active proctype run_spare() {
  byte sender;
  do
  :: joined_shard != NOBODY -> break
  :: else ->
    if
    :: sender = 1 - sender
    :: STEP(shards[sender].has_sent_claim && CAN_ACCEPT, claimant = sender)
    :: STEP(shards[sender].has_sent_record, is_listed[sender] = true)
    :: STEP(claimant == sender && CAN_REPLY, grant_claim(sender))
    :: STEP(shards[sender].has_sent_append && CAN_JOIN(sender), join_shard(sender))
    :: stored_claimant = claimant
    :: STEP(claimant != NOBODY, claimant = NOBODY; grantee = NOBODY)
    :: STEP(true, restart_spare())
    fi
  od
}
