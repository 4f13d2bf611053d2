// One node's partition in a host's shared log, and the acknowledgement that the agent holds for the node
// (src/agent/shared_log_client.h, src/agent/host_agent.h and DataDirectory::absorb_partition).
//
// The node opens a partition, names it in its directory, appends to it, flushes the entries to the
// directory, releases them and closes the partition. The node and the agent crash at any step, in any
// order, which includes a power loss. A write in progress may or may not survive. The shared log can
// be lost while no agent runs. Entries are never replaced, so an index stands for a log. Three
// properties are checked:
//
//   1. A restarted node has every acknowledged entry, or reports itself as damaged.
//   2. It reports itself as damaged only if the shared log was lost.
//   3. The agent acknowledges no entry that the running node lacks.
//
// check passes: -DMAX_INDEX=2
// check fails: -DBUG_ACKNOWLEDGES_BEFORE_SYNC
// check fails: -DBUG_ACKNOWLEDGES_AFTER_EARLIER_SYNC
// check fails: -DBUG_RELEASES_BEFORE_FLUSH
// check fails: -DBUG_NAMES_BEFORE_OPEN_IS_DURABLE
// check fails: -DBUG_APPENDS_BEFORE_NAMING
// check fails: -DBUG_STORES_NAME_BEFORE_ENTRIES
// check fails: -DBUG_CLOSES_NAMED_STREAM
// check fails: -DBUG_IGNORES_MISSING_STREAM
// check fails: -DBUG_RECOVERS_WITHOUT_DETACHING

#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif
#define MAX_STREAM_ID 2
#define RING_CAPACITY 2
#define NO_STREAM 0
#define MAX(left, right) (((left) > (right) -> (left) : (right)))

mtype = {OPEN, APPEND, RELEASE, CLOSE, SEND_AFTER_SYNC};

// A partition holds the entries in (released_index, last_index].
typedef PartitionTable {
  bool is_open[MAX_STREAM_ID + 1];
  byte released_index[MAX_STREAM_ID + 1];
  byte last_index[MAX_STREAM_ID + 1];
};

// Durable state.
PartitionTable durable_partitions;
byte directory_index;
byte directory_partition_id;

// The agent's memory.
bool is_agent_running = true;
PartitionTable partitions;
bool is_writing;
PartitionTable writing_partitions;

// The attachment. The counts are of OPEN and APPEND records.
bool is_attached = true;  // In the agent's view, which outlasts the node's process.
chan ring = [RING_CAPACITY] of {mtype, byte, byte};
byte unsynced_record_count;  // Including those in the ring.
byte unwritten_record_count;
byte writing_record_count;
byte held_index;     // An acknowledgement that waits for the next write.
byte writing_index;  // One that waits for the present write.

// The node's memory.
bool is_node_running = true;
bool has_attachment = true;  // In the node's view, which outlasts the agent's process.
byte node_index;
byte partition_id;
byte obsolete_partition_id;
byte flush_step;  // 0 without a flush, then 1 to 3.
byte flush_index;
byte flush_partition_id;

// History.
byte last_partition_id;
byte acknowledged_index;
bool was_log_lost;

hidden byte id;

#define IS_STREAM_USABLE (partition_id != NO_STREAM && unsynced_record_count == 0)
#define CAN_SEND (is_node_running && has_attachment && len(ring) < RING_CAPACITY)
#ifdef BUG_APPENDS_BEFORE_NAMING
#define IS_STREAM_NAMED (partition_id != NO_STREAM)
#else
#define IS_STREAM_NAMED (partition_id != NO_STREAM && directory_partition_id == partition_id)
#endif
#ifdef BUG_CLOSES_NAMED_STREAM
#define CAN_CLOSE true
#else
#define CAN_CLOSE (obsolete_partition_id != directory_partition_id)
#endif

inline copy_table(source, target) {
  for (id : 1 .. MAX_STREAM_ID) {
    target.is_open[id] = source.is_open[id];
    target.released_index[id] = source.released_index[id];
    target.last_index[id] = source.last_index[id];
  }
}

inline close_partition(table, closed_id) {
  table.is_open[closed_id] = false;
  table.released_index[closed_id] = 0;
  table.last_index[closed_id] = 0;
}

inline clear_table(cleared_table) {
  for (id : 1 .. MAX_STREAM_ID) {
    close_partition(cleared_table, id);
  }
}

inline send_acknowledgement(sent_index) {
  assert(!is_node_running || sent_index <= node_index);
  acknowledged_index = MAX(acknowledged_index, sent_index);
}

inline detach_node() {
  is_attached = false;
  unwritten_record_count = 0;
  writing_record_count = 0;
  held_index = 0;
  writing_index = 0;
}

inline abandon_partition() {
  obsolete_partition_id = (partition_id == NO_STREAM -> obsolete_partition_id : partition_id);
  partition_id = NO_STREAM;
}

inline absorb_partition(table) {
  if
  :: table.is_open[directory_partition_id] ->
    if
    :: table.released_index[directory_partition_id] <= directory_index ->
      directory_index = MAX(directory_index, table.last_index[directory_partition_id]);
    :: else;
    fi;
  :: else ->
    assert(was_log_lost);
#ifndef BUG_IGNORES_MISSING_STREAM
    directory_index = MAX(directory_index, acknowledged_index);  // It recovers from its peers.
#endif
  fi;
}

inline restart_node() {
  if
  :: directory_partition_id != NO_STREAM && is_agent_running ->
#ifndef BUG_RECOVERS_WITHOUT_DETACHING
    detach_node();
#endif
    absorb_partition(partitions);
  :: directory_partition_id != NO_STREAM && !is_agent_running -> absorb_partition(durable_partitions);
  :: else;
  fi;
  assert(directory_index >= acknowledged_index);
  obsolete_partition_id = directory_partition_id;
  directory_partition_id = NO_STREAM;
  node_index = directory_index;
  is_node_running = true;
}

active proctype run_node() {
end:
  do
  :: atomic {
    is_node_running && !has_attachment && is_agent_running ->
    detach_node();
    do
    :: ring ? _, _, _;
    :: empty(ring) -> break;
    od;
    unsynced_record_count = 0;
    is_attached = true;
    has_attachment = true;
  }
  :: d_step {
    has_attachment && !is_attached ->
    has_attachment = false;
    abandon_partition();
  }
  // The partition has been unused for long, or the node is stopping.
  :: d_step { partition_id != NO_STREAM -> abandon_partition(); }
  :: d_step {
    CAN_SEND && partition_id == NO_STREAM && last_partition_id < MAX_STREAM_ID ->
    last_partition_id++;
    partition_id = last_partition_id;
    unsynced_record_count++;
    ring ! OPEN, partition_id, 0;
  }
  :: d_step {
    CAN_SEND && IS_STREAM_USABLE && IS_STREAM_NAMED && node_index < MAX_INDEX ->
    node_index++;
    unsynced_record_count++;
    ring ! APPEND, partition_id, node_index;
  }
  :: d_step {
    CAN_SEND && IS_STREAM_NAMED && node_index > acknowledged_index ->
    ring ! SEND_AFTER_SYNC, NO_STREAM, node_index;
  }
  // The node sees that its write is complete, and acknowledges it itself.
  :: d_step {
    is_node_running && ((IS_STREAM_USABLE && IS_STREAM_NAMED) || directory_index == node_index) ->
    send_acknowledgement(node_index);
  }
  // A flush writes the entries, then the partition's name, and then releases the entries.
  :: d_step {
    is_node_running && flush_step == 0 ->
    flush_index = node_index;
#ifdef BUG_NAMES_BEFORE_OPEN_IS_DURABLE
    flush_partition_id = partition_id;
#else
    flush_partition_id =
        (IS_STREAM_USABLE || directory_partition_id == partition_id -> partition_id : NO_STREAM);
#endif
    flush_step = 1;
  }
#ifdef BUG_STORES_NAME_BEFORE_ENTRIES
  :: d_step { flush_step == 1 -> directory_partition_id = flush_partition_id; }
#endif
#ifdef BUG_RELEASES_BEFORE_FLUSH
  :: d_step {
    flush_step == 1 && CAN_SEND && partition_id != NO_STREAM -> ring ! RELEASE, partition_id, flush_index;
  }
#endif
  :: d_step {
    flush_step == 1 ->
    directory_index = flush_index;
    flush_step = 2;
  }
  :: d_step {
    flush_step == 2 ->
    directory_partition_id = flush_partition_id;
    flush_step = 3;
  }
  :: d_step {
    flush_step == 3 ->
    if
    :: CAN_SEND && partition_id != NO_STREAM && partition_id == flush_partition_id && flush_index > 0 ->
      ring ! RELEASE, partition_id, flush_index;
    :: else;
    fi;
    flush_step = 0;
    flush_index = 0;
    flush_partition_id = NO_STREAM;
  }
  :: d_step {
    CAN_SEND && obsolete_partition_id != NO_STREAM && flush_step == 0 && CAN_CLOSE ->
    ring ! CLOSE, obsolete_partition_id, 0;
    obsolete_partition_id = NO_STREAM;
  }
  :: d_step {
    is_node_running ->
    is_node_running = false;
    has_attachment = false;
    node_index = 0;
    partition_id = NO_STREAM;
    obsolete_partition_id = NO_STREAM;
    flush_step = 0;
    flush_index = 0;
    flush_partition_id = NO_STREAM;
  }
  :: d_step { !is_node_running -> restart_node(); }
  od;
}

inline hold_acknowledgement(new_index) {
  if
#ifndef BUG_ACKNOWLEDGES_BEFORE_SYNC
#ifdef BUG_ACKNOWLEDGES_AFTER_EARLIER_SYNC
  :: is_writing -> writing_index = new_index;
#endif
  :: unwritten_record_count > 0 -> held_index = new_index;
  :: unwritten_record_count == 0 && writing_record_count > 0 -> writing_index = new_index;
#endif
  :: else -> send_acknowledgement(new_index);
  fi;
}

active proctype run_agent() {
  mtype operation;
  byte record_id;
  byte index;
end:
  do
  :: d_step {
    is_attached && nempty(ring) ->
    ring ? operation, record_id, index;
    if
    :: operation == OPEN ->
      partitions.is_open[record_id] = true;
      unwritten_record_count++;
    :: operation == APPEND ->
      if
      :: partitions.last_index[record_id] == 0 -> partitions.released_index[record_id] = index - 1;
      :: else;
      fi;
      partitions.last_index[record_id] = index;
      unwritten_record_count++;
    :: operation == RELEASE -> partitions.released_index[record_id] = index;
    :: operation == CLOSE -> close_partition(partitions, record_id);
    :: operation == SEND_AFTER_SYNC -> hold_acknowledgement(index);
    fi;
    operation = 0;
    record_id = NO_STREAM;
    index = 0;
  }
  :: d_step {
    is_agent_running && !is_writing ->
    copy_table(partitions, writing_partitions);
    is_writing = true;
    writing_record_count = unwritten_record_count;
    writing_index = held_index;
    unwritten_record_count = 0;
    held_index = 0;
  }
  :: d_step {
    is_writing ->
    copy_table(writing_partitions, durable_partitions);
    clear_table(writing_partitions);
    is_writing = false;
    unsynced_record_count = unsynced_record_count - writing_record_count;
    send_acknowledgement(writing_index);
    writing_record_count = 0;
    writing_index = 0;
  }
  // The write in progress fails, or the agent crashes.
  :: atomic {
    is_agent_running ->
    if
    :: d_step {
      is_writing ->
      copy_table(writing_partitions, durable_partitions);
      skip;
    }
    :: true;
    fi;
    d_step {
      clear_table(writing_partitions);
      is_writing = false;
      detach_node();
    }
    if
    :: d_step {
      clear_table(partitions);
      is_agent_running = false;
    }
    :: true;
    fi;
  }
  :: d_step {
    !is_agent_running ->
    clear_table(durable_partitions);
    was_log_lost = true;
  }
  :: d_step {
    !is_agent_running ->
    copy_table(durable_partitions, partitions);
    is_agent_running = true;
  }
  od;
}
