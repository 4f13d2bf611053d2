// One node's writes in its server's log: truncation, export and the marker (src/wal/common_log.h,
// src/wal/data_directory.h and src/wal/stored_log.h).
//
// The node writes, votes, activates checkpoints, exports its writes and leaves. The server truncates
// the log, and exports for the node while that is stopped. The process crashes or the machine
// reboots at any step, and the node's directory or the log is once replaced by an old copy, or the
// log is lost. Entries are never replaced, so a number of writes stands for a log. A write that is
// on disk is acknowledged in a later step, with the update of the marker. The properties are:
//
//   1. A node that starts as verified has every acknowledged write and vote.
//   2. Without a restored or lost file, a node has them all after any start, and is not damaged.
//   3. A node never loads a write that was made after a vote which its directory lacks.
//   4. A node that lacks an acknowledged write because the log is lost is damaged, even after a reboot.
//
// check passes: -DMAX_WRITE_COUNT=2
// check fails: -DBUG_RELEASES_BEFORE_STATE_WRITE
// check fails: -DBUG_EXPORT_SUPERSEDES_LATER_WRITES
// check fails: -DBUG_NAMES_UNREGISTERED_PARTITION
// check fails: -DBUG_TRUNCATES_FOR_RUNNING_NODES_ONLY
// check fails: -DBUG_EVICTS_WITHOUT_EXPORT
// check fails: -DBUG_EVICTION_ADVANCES_GENERATION
// check fails: -DBUG_EVICTION_FORGETS_DAMAGE
// check fails: -DBUG_IGNORES_RECORD_GENERATION
// check fails: -DBUG_IGNORES_MISSING_PARTITION
// check fails: -DBUG_MARKER_OMITS_WRITES
// check fails: -DBUG_ACKNOWLEDGES_BEFORE_MARKER

#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 2
#endif
#define MAX_RUN_ID 2
#define MAX_GENERATION 5
#define NO_RUN 0

// A run's partition has the run's ID. Only the last run's partition is open.
typedef Directory {
  byte generation;
  byte run_id;
  byte verified_run_id;
  bool is_damaged;
  bool has_vote;
  byte first_write;  // The checkpoint and the entry files have the earlier ones.
  bool has_partition[MAX_RUN_ID + 1];
  byte end_write[MAX_RUN_ID + 1];  // Of a closed partition.
};

// The records of all partitions, by write number. Only a damaged or unverified run reuses a number.
typedef Log {
  bool is_registered[MAX_RUN_ID + 1];
  byte record_run_id[MAX_WRITE_COUNT];
  byte record_generation[MAX_WRITE_COUNT];
  bool follows_vote[MAX_WRITE_COUNT];
};

// Durable state.
Directory directory;
Log common_log;

// Survives the process, but not a reboot.
byte marker_run_id;
byte marker_generation;
byte marker_write_count;

// The process's memory.
mtype = {STOPPED, REGISTERED, RUNNING};
mtype phase = STOPPED;
bool is_marker_enabled;
byte write_count;
byte released_write_count;
byte export_end_write;  // 0 without an export.

// History.
Directory old_directory;
Log old_log;
bool has_copy;
bool was_replaced;
byte last_run_id;
byte acknowledged_write_count;
bool is_vote_acknowledged;

// The results of read_log.
hidden byte found_write_count;
hidden byte has_lost_writes;
hidden byte is_verified;
hidden byte partition;
hidden byte number;

#define CAN_WRITE_STATE (phase == RUNNING && directory.generation < MAX_GENERATION)
#define HAS_PARTITIONS (directory.has_partition[1] || directory.has_partition[2])

// A loop must not end a d_step, so skip follows it.
inline copy_directory(source, target) {
  target.generation = source.generation;
  target.run_id = source.run_id;
  target.verified_run_id = source.verified_run_id;
  target.is_damaged = source.is_damaged;
  target.has_vote = source.has_vote;
  target.first_write = source.first_write;
  for (partition : 1 .. MAX_RUN_ID) {
    target.has_partition[partition] = source.has_partition[partition];
    target.end_write[partition] = source.end_write[partition];
  }
}

inline copy_log(source, target) {
  for (partition : 1 .. MAX_RUN_ID) {
    target.is_registered[partition] = source.is_registered[partition];
  }
  for (number : 0 .. MAX_WRITE_COUNT - 1) {
    target.record_run_id[number] = source.record_run_id[number];
    target.record_generation[number] = source.record_generation[number];
    target.follows_vote[number] = source.follows_vote[number];
  }
  skip;
}

inline drop_records_before(end_number) {
  for (number : 0 .. MAX_WRITE_COUNT - 1) {
    if
    :: number < end_number ->
      common_log.record_run_id[number] = NO_RUN;
      common_log.record_generation[number] = 0;
      common_log.follows_vote[number] = false;
    :: else;
    fi;
  }
  skip;
}

inline drop_partitions() {
  drop_records_before(MAX_WRITE_COUNT);
  for (partition : 1 .. MAX_RUN_ID) {
    common_log.is_registered[partition] = false;
  }
  skip;
}

inline clear_partition_references() {
  for (partition : 1 .. MAX_RUN_ID) {
    directory.has_partition[partition] = false;
    directory.end_write[partition] = 0;
  }
  skip;
}

#ifdef BUG_IGNORES_RECORD_GENERATION
#define IS_OF_KNOWN_STATE true
#else
#define IS_OF_KNOWN_STATE (common_log.record_generation[number] <= directory.generation)
#endif

// Reads `partition`, and closes it at the last write that was found.
inline read_partition() {
  for (number : found_write_count .. MAX_WRITE_COUNT - 1) {
    if
    :: common_log.record_run_id[number] == partition &&
       (partition == directory.run_id || number < directory.end_write[partition]) ->
      if
      :: number == found_write_count && IS_OF_KNOWN_STATE ->
        assert(directory.has_vote || !common_log.follows_vote[number]);
        found_write_count++;
      :: else -> has_lost_writes = true;
      fi;
    :: else;
    fi;
  }
  has_lost_writes = has_lost_writes || found_write_count < directory.end_write[partition];
#ifndef BUG_IGNORES_MISSING_PARTITION
  has_lost_writes = has_lost_writes || !common_log.is_registered[partition];
#endif
  directory.end_write[partition] = found_write_count;
}

inline read_log() {
  found_write_count = directory.first_write;
  has_lost_writes = false;
  for (partition : 1 .. MAX_RUN_ID) {
    if
    :: directory.has_partition[partition] && !has_lost_writes -> read_partition();
    :: else ->
      directory.has_partition[partition] = false;
      directory.end_write[partition] = 0;
    fi;
  }
}

inline update_marker() {
  if
  :: is_marker_enabled ->
    marker_run_id = directory.run_id;
    marker_generation = directory.generation;
#ifndef BUG_MARKER_OMITS_WRITES
    marker_write_count = write_count;
#endif
  :: else;
  fi;
}

inline remove_marker() {
  marker_run_id = NO_RUN;
  marker_generation = 0;
  marker_write_count = 0;
}

inline stop_process() {
  phase = STOPPED;
  is_marker_enabled = false;
  write_count = 0;
  released_write_count = 0;
  export_end_write = 0;
}

inline begin_run() {
  read_log();
  directory.is_damaged =
      directory.is_damaged || has_lost_writes ||
      (marker_run_id != NO_RUN &&
       ((marker_run_id != directory.run_id && marker_run_id != directory.verified_run_id) ||
        directory.generation < marker_generation || found_write_count < marker_write_count));
  is_verified = marker_run_id != NO_RUN && !directory.is_damaged;
  assert(was_replaced || !directory.is_damaged);
  assert((was_replaced && !is_verified) ||
         (found_write_count >= acknowledged_write_count && directory.has_vote >= is_vote_acknowledged));
  // Even after a reboot, a node knows that it has lost writes if its partition is gone.
  assert(directory.is_damaged || has_copy || found_write_count >= acknowledged_write_count);

  directory.generation++;
  directory.verified_run_id = (is_verified -> marker_run_id : NO_RUN);
  directory.run_id = last_run_id;
  directory.has_partition[last_run_id] = true;
  write_count = found_write_count;
  released_write_count = directory.first_write;
  is_marker_enabled = is_verified;
  phase = RUNNING;
}

active proctype run_server() {
end:
  do
  // A start registers a partition in the log, and then names it in the directory.
  :: d_step {
    phase == STOPPED && last_run_id < MAX_RUN_ID ->
    last_run_id++;
#ifndef BUG_NAMES_UNREGISTERED_PARTITION
    common_log.is_registered[last_run_id] = true;
#endif
    phase = REGISTERED;
  }
  :: d_step { phase == REGISTERED -> begin_run(); }
#ifdef BUG_NAMES_UNREGISTERED_PARTITION
  :: d_step { phase == RUNNING -> common_log.is_registered[last_run_id] = true; }
#endif
  // A node that was not verified becomes active once it has caught up with its peers.
  :: d_step {
    CAN_WRITE_STATE && !is_marker_enabled && write_count >= acknowledged_write_count ->
    directory.generation++;
    directory.is_damaged = false;
    directory.has_vote = directory.has_vote || is_vote_acknowledged;
    is_marker_enabled = true;
    update_marker();
  }
  :: d_step {
    CAN_WRITE_STATE && is_marker_enabled && !directory.has_vote ->
    directory.generation++;
    directory.has_vote = true;
  }
  :: d_step {
    phase == RUNNING && write_count < MAX_WRITE_COUNT ->
    common_log.record_run_id[write_count] = directory.run_id;
    common_log.record_generation[write_count] = directory.generation;
    common_log.follows_vote[write_count] = directory.has_vote;
    write_count++;
  }
  :: d_step {
    is_marker_enabled ->
#ifndef BUG_ACKNOWLEDGES_BEFORE_MARKER
    update_marker();
#endif
    acknowledged_write_count = write_count;
    is_vote_acknowledged = directory.has_vote;
  }
  // An export or a checkpoint copies the writes so far. The node continues to write meanwhile.
  :: d_step {
    phase == RUNNING && export_end_write == 0 && write_count > directory.first_write ->
    export_end_write = write_count;
#ifdef BUG_RELEASES_BEFORE_STATE_WRITE
    released_write_count = write_count;
#endif
  }
  :: d_step {
    CAN_WRITE_STATE && export_end_write != 0 ->
    directory.generation++;
    directory.first_write = export_end_write;
#ifdef BUG_EXPORT_SUPERSEDES_LATER_WRITES
    released_write_count = write_count;
#else
    released_write_count = export_end_write;
#endif
    export_end_write = 0;
  }
  // The node leaves.
  :: d_step {
    CAN_WRITE_STATE && directory.first_write == write_count ->
    directory.generation++;
    clear_partition_references();
    update_marker();
    stop_process();
  }
  // The server truncates its log.
  :: d_step { released_write_count > 0 -> drop_records_before(released_write_count); }
#ifdef BUG_TRUNCATES_FOR_RUNNING_NODES_ONLY
  :: d_step { phase == STOPPED -> drop_records_before(MAX_WRITE_COUNT); }
#endif
  // It exports for the stopped node, and releases its partitions in a later step.
  :: d_step {
    phase == STOPPED && HAS_PARTITIONS ->
    read_log();
#ifndef BUG_EVICTS_WITHOUT_EXPORT
    directory.first_write = found_write_count;
#endif
#ifndef BUG_EVICTION_FORGETS_DAMAGE
    directory.is_damaged = directory.is_damaged || has_lost_writes;
#endif
#ifdef BUG_EVICTION_ADVANCES_GENERATION
    directory.generation++;
#endif
    clear_partition_references();
  }
  :: d_step { phase == STOPPED && !HAS_PARTITIONS -> drop_partitions(); }

  // Faults.
  :: d_step { phase != STOPPED -> stop_process(); }
  :: d_step { phase == STOPPED -> remove_marker(); }
  :: d_step {
    !has_copy && !was_replaced && directory.generation > 0 ->
    has_copy = true;
    copy_directory(directory, old_directory);
    copy_log(common_log, old_log);
  }
  :: atomic {
    phase == STOPPED && !was_replaced ->
    was_replaced = true;
    if
    :: d_step { has_copy -> copy_directory(old_directory, directory); skip; }
    :: d_step { has_copy -> copy_log(old_log, common_log); }
    :: d_step {
      has_copy ->
      copy_directory(old_directory, directory);
      copy_log(old_log, common_log);
    }
    :: d_step { drop_partitions(); }
    fi;
  }
  od;
}
