#pragma once

// The client's side of BACKUP READ.

#include "cli/backup/clock_mapping.h"
#include "client/connection.h"
#include "commands/stream_records.h"

namespace slotkv::cli {

struct StreamChunk {
  std::string bytes;
  std::optional<UnixTime> snapshot_time;  // See BackupChunk.
  StreamShardState
      shard_state;  // Only a stream with details has it, and only with `snapshot_time`.
};

struct StreamStart {
  StreamChunk chunk;
  bool has_recovered = false;  // The shard has had a forced recovery.
  bool has_details = true;     // In its marks. A node of format version 4 gives none.
};

// Fails unless the node is the primary of `shard_id`.
Result<StreamStart> begin_continuous_stream(client::Connection& connection, ShardId shard_id);
// The same for a stream that can be resumed. With `position`, it has no copy and continues
// after that entry, and the result is empty if the primary does not have the later entries.
Result<std::optional<StreamStart>> begin_resumable_stream(client::Connection& connection,
                                                          ShardId shard_id,
                                                          std::optional<LogPosition> position);
Result<StreamChunk> read_stream_chunk(client::Connection& connection);
// Sleeps if `chunk` shows that the stream has little to read.
void wait_for_next_chunk(const StreamChunk& chunk);
// Follows each chunk of a stream with details. `mapping` is to the local clock plus `offset`.
Status sample_node_clock(client::Connection& connection, ClockMapping& mapping,
                         Duration offset = {});

// Whether `effect` changes what EffectSpool::build_control_state returns.
bool is_control_effect(const Effect& effect);

}  // namespace slotkv::cli
