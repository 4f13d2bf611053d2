// A copy of a member's data directory beside a suspension, and then one old disk
// (journal/bugs/copy-during-suspension.md).
//
// The copy recovers at the address of its original, which keeps running. Later the primary reboots
// with its initial disk, and may reach either of the two. Any two processes that accept each
// other's epochs and are a quorum take the newer of their logs and acknowledge a write. The
// property: that log has every earlier write. With REQUIRES_RESUMPTION, the primary must also
// recover once both other members have answered, as the fault model promises.
//
// check passes: -DREQUIRES_RESUMPTION
//
// The known issue: only the primary has stored the copy's epoch.
// check fails: -DSUSPENSION
//
// With WITNESS_STORES_EPOCH, the witness stores it too, and a rebooted member asks for it.
// check passes: -DSUSPENSION -DWITNESS_STORES_EPOCH -DREQUIRES_RESUMPTION
//
// A witness has no disk. Once it is lost, waiting for it is safe but never ends.
// check passes: -DSUSPENSION -DWITNESS_STORES_EPOCH -DLOSES_WITNESS
// check fails: -DSUSPENSION -DWITNESS_STORES_EPOCH -DLOSES_WITNESS -DREQUIRES_RESUMPTION
// check fails: -DSUSPENSION -DWITNESS_STORES_EPOCH -DLOSES_WITNESS -DSKIPS_LOST_WITNESS

#define PRIMARY 0
#define ORIGINAL 1
#define THIRD 2  // With SUSPENSION, the suspended voter.
#define COPY 3
#define PROCESS_COUNT 4
#define ALL_MEMBERS 7
#define MAX_WRITE_COUNT 3
#define MEMBER(id) (((id) == COPY -> ORIGINAL : (id)))
#define BIT(id) (1 << MEMBER(id))

typedef Process {
  byte write_count;
  bool has_epoch;  // The copy's.
  bool is_recovering;
  byte reported_mask;
};

Process processes[PROCESS_COUNT];
bool has_rebooted;
bool is_primary_survivor;
bool does_witness_have_epoch;
bool is_witness_lost;
bool has_witness_answered;  // The rebooted primary.
byte acknowledged_count;
byte self, peer;

#define ACCEPTS(id, sender) ((sender) != ORIGINAL || !processes[id].has_epoch)
#define ARE_CONNECTED (MEMBER(self) != MEMBER(peer) && ACCEPTS(self, peer) && ACCEPTS(peer, self))
#define HAS_ALL_REPORTS(id) ((processes[id].reported_mask | BIT(id)) == ALL_MEMBERS)
#define HAS_SURVIVOR_REPORT (is_primary_survivor && (processes[COPY].reported_mask & BIT(PRIMARY)))

#ifdef SUSPENSION
#define IS_QUORUM \
  ((self == PRIMARY || peer == PRIMARY) && (is_primary_survivor || (self != THIRD && peer != THIRD)))
#else
#define IS_QUORUM true
#endif

#if !defined(WITNESS_STORES_EPOCH)
#define CAN_SKIP_THIRD HAS_SURVIVOR_REPORT
#define NEEDS_WITNESS false
#else
#define CAN_SKIP_THIRD (HAS_SURVIVOR_REPORT && does_witness_have_epoch)
#ifdef SKIPS_LOST_WITNESS
#define NEEDS_WITNESS (!has_witness_answered && !is_witness_lost)
#else
#define NEEDS_WITNESS (!has_witness_answered)
#endif
#endif

// The epoch invalidates the original's report.
inline merge_epoch(id, is_sent) {
  if
  :: is_sent && !processes[id].has_epoch ->
    processes[id].has_epoch = true;
    processes[id].reported_mask = processes[id].reported_mask & ~BIT(ORIGINAL)
  :: else
  fi
}

inline exchange_state() {
  merge_epoch(self, processes[peer].has_epoch);
  merge_epoch(peer, processes[self].has_epoch);
  if
  :: processes[peer].write_count > processes[self].write_count ->
    processes[self].write_count = processes[peer].write_count
  :: else
  fi
}

inline probe_peer() {
  exchange_state();
  processes[self].reported_mask = processes[self].reported_mask | BIT(peer)
}

inline acknowledge_write() {
  exchange_state();
  assert(processes[self].write_count == acknowledged_count);
  acknowledged_count++;
  processes[self].write_count = acknowledged_count;
  processes[peer].write_count = acknowledged_count
}

inline reboot_primary() {
  has_rebooted = true;
  processes[PRIMARY].write_count = 0;
  processes[PRIMARY].has_epoch = false;
  processes[PRIMARY].is_recovering = true
}

inline complete_primary_recovery() {
#ifdef REQUIRES_RESUMPTION
  assert(!NEEDS_WITNESS || !is_witness_lost);
#endif
  processes[PRIMARY].is_recovering = NEEDS_WITNESS
}

#define STEP(condition, action) d_step { condition -> action; skip }

init {
  processes[COPY].has_epoch = true;
  processes[COPY].is_recovering = true;
  do
  :: atomic {
      select (self : 0 .. PROCESS_COUNT - 1);
      select (peer : 0 .. PROCESS_COUNT - 1);
      if
      :: STEP(ARE_CONNECTED && processes[self].is_recovering && !processes[peer].is_recovering,
              probe_peer())
      :: STEP(ARE_CONNECTED && IS_QUORUM && !processes[self].is_recovering &&
              !processes[peer].is_recovering && acknowledged_count < MAX_WRITE_COUNT,
              acknowledge_write())
      :: STEP(HAS_ALL_REPORTS(COPY) || CAN_SKIP_THIRD, processes[COPY].is_recovering = false)
      :: STEP(!has_rebooted && !processes[COPY].is_recovering, reboot_primary())
      :: STEP(processes[PRIMARY].is_recovering && HAS_ALL_REPORTS(PRIMARY),
              complete_primary_recovery())
#ifdef SUSPENSION
      :: STEP(!is_witness_lost, is_primary_survivor = true)
#endif
#ifdef WITNESS_STORES_EPOCH
      :: STEP(!is_witness_lost && processes[COPY].is_recovering, does_witness_have_epoch = true)
      :: STEP(!is_witness_lost && processes[PRIMARY].is_recovering,
              merge_epoch(PRIMARY, does_witness_have_epoch); has_witness_answered = true)
#endif
#ifdef LOSES_WITNESS
      :: is_witness_lost = true
#endif
      :: skip
      fi;
      self = 0;
      peer = 0
    }
  od
}
