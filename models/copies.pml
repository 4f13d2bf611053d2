// Copies of a member's data directory (src/replication/address_exchange.h).
//
// Each of three members has an original process, which keeps running. A copy of a directory
// recovers by probing one process of each other member, and may reach originals and copies in any
// combination. Any two processes that accept each other's epochs then act as a quorum: they take
// the newer of their logs and acknowledge a write. The property: that log has every earlier write.
//
// check passes: -DCOPY_COUNT=1
// check passes: -DCOPY_COUNT=3 -DNEW_ADDRESSES
// check fails: -DCOPY_COUNT=1 -DBUG_KEEPS_EPOCH_AT_SAME_ADDRESS
// check fails: -DCOPY_COUNT=2 -DNEW_ADDRESSES -DBUG_MOVES_BESIDE_RECOVERING_VOTER
//
// Two copies at their originals' addresses are two old disks, which the fault model excludes.
// check fails: -DCOPY_COUNT=2
//
// This shows that the rule is not vacuous: two members can move one after the other.
// check fails: -DCOPY_COUNT=2 -DNEW_ADDRESSES -DREACH_QUORUM_OF_COPIES

#define MEMBER_COUNT 3
#define PROCESS_COUNT (MEMBER_COUNT + COPY_COUNT)
#define ALL_MEMBERS 7
#define MAX_WRITE_COUNT 3
#define MEMBER(id) ((id) % MEMBER_COUNT)
#define IS_COPY(id) ((id) >= MEMBER_COUNT)

#ifdef BUG_KEEPS_EPOCH_AT_SAME_ADDRESS
#define EPOCH(id) 0
#else
#define EPOCH(id) IS_COPY(id)
#endif

typedef Process {
  byte write_count;
  bit epochs[MEMBER_COUNT];  // Its AddressTable.
  byte reported_mask;
};

Process processes[PROCESS_COUNT];
byte acknowledged_count;
byte self, peer;

#define CAN_VOTE(id) \
  (!IS_COPY(id) || (processes[id].reported_mask | (1 << MEMBER(id))) == ALL_MEMBERS)
#define ACCEPTS(id, sender) (processes[id].epochs[MEMBER(sender)] <= EPOCH(sender))
#define ARE_CONNECTED (MEMBER(self) != MEMBER(peer) && ACCEPTS(self, peer) && ACCEPTS(peer, self))

#if defined(NEW_ADDRESSES) && !defined(BUG_MOVES_BESIDE_RECOVERING_VOTER)
#define DOES_REPORT_COUNT(id) CAN_VOTE(id)
#else
#define DOES_REPORT_COUNT(id) true
#endif

inline exchange_state() {
  processes[self].epochs[MEMBER(peer)] = EPOCH(peer);
  processes[peer].epochs[MEMBER(self)] = EPOCH(self);
  if
  :: processes[peer].write_count > processes[self].write_count ->
    processes[self].write_count = processes[peer].write_count
  :: else
  fi
}

// A report also carries the epoch of the third member.
#define THIRD (MEMBER_COUNT - MEMBER(self) - MEMBER(peer))
inline probe_peer() {
  exchange_state();
  if
  :: processes[peer].epochs[THIRD] > processes[self].epochs[THIRD] ->
    processes[self].epochs[THIRD] = 1;
    processes[self].reported_mask = 0
  :: else
  fi;
  processes[self].reported_mask = processes[self].reported_mask | (1 << MEMBER(peer))
}

inline acknowledge_write() {
  exchange_state();
  assert(processes[self].write_count == acknowledged_count);
#ifdef REACH_QUORUM_OF_COPIES
  assert(!IS_COPY(self) || !IS_COPY(peer));
#endif
  acknowledged_count++;
  processes[self].write_count = acknowledged_count;
  processes[peer].write_count = acknowledged_count
}

#define STEP(condition, action) d_step { condition -> action; skip }

init {
  do
  :: atomic {
      select (self : 0 .. PROCESS_COUNT - 1);
      select (peer : 0 .. PROCESS_COUNT - 1);
      if
      :: STEP(ARE_CONNECTED && !CAN_VOTE(self) && DOES_REPORT_COUNT(peer), probe_peer())
      :: STEP(ARE_CONNECTED && CAN_VOTE(self) && CAN_VOTE(peer) &&
              acknowledged_count < MAX_WRITE_COUNT, acknowledge_write())
      :: skip
      fi;
      self = 0;
      peer = 0
    }
  od
}
