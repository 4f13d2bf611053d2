#pragma once

// The client's side of BACKUP READ.

#include "client/connection.h"
#include "storage/effects/effect.h"

namespace slotkv::cli {

struct StreamChunk {
  std::string bytes;
  std::optional<UnixTime> snapshot_time;  // See BackupChunk.
};

struct StreamStart {
  StreamChunk chunk;
  bool has_recovered = false;  // The shard has had a forced recovery.
};

// Fails unless the node is the primary of `shard_id`.
Result<StreamStart> begin_continuous_stream(client::Connection& connection, ShardId shard_id);
Result<StreamChunk> read_stream_chunk(client::Connection& connection);
// Sleeps if `chunk` shows that the stream has little to read.
void wait_for_next_chunk(const StreamChunk& chunk);

// Returns the time of `effect` if it is a mark of a continuous stream.
std::optional<UnixTime> decode_mark(const Effect& effect);
// Whether `effect` changes what EffectSpool::build_control_state returns.
bool is_control_effect(const Effect& effect);

}  // namespace slotkv::cli
