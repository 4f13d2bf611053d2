#include "cli/backup/stream_chunk.h"

#include <thread>

#include "cli/cluster/node_state.h"
#include "cli/time_reply.h"
#include "replication/replicated_log.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// A stream that has caught up with a chunk below this size is read again after the interval. Each
// read costs a quorum round, so many shards that were polled faster would delay a cut.
constexpr size_t kMinUnpacedChunkBytes = 256 * kKiB;
constexpr Duration kFollowInterval = 100ms;
constexpr int kClockSamplesPerChunk = 2;

Result<NodeState> fetch_member_state(client::Connection& connection, ShardId shard_id) {
  SLOTKV_ASSIGN_OR_RETURN(const auto reply,
                          connection.run_checked_command({"CLUSTER", "NODESTATE"}));
  NodeState node = parse_node_state(reply);
  SLOTKV_RETURN_IF_ERROR(check_member_of_shard(node, shard_id));
  return node;
}

Result<StreamStart> read_stream_start(client::Connection& connection, ShardId shard_id) {
  // From its first chunk on, the stream ends with the term, so a later reply describes that term.
  SLOTKV_ASSIGN_OR_RETURN(StreamChunk chunk, read_stream_chunk(connection));
  SLOTKV_ASSIGN_OR_RETURN(const NodeState node, fetch_member_state(connection, shard_id));
  return StreamStart{std::move(chunk), get_recovery_epoch(node.term).value != 0};
}

}  // namespace

Result<StreamStart> begin_continuous_stream(client::Connection& connection, ShardId shard_id) {
  const Result<client::Reply> reply =
      connection.run_checked_command({"BACKUP", "BEGIN", "DETAILED"});
  const bool has_details = reply || !reply.get_error().message.ends_with("ERR syntax error");
  SLOTKV_RETURN_IF_ERROR(
      has_details ? reply : connection.run_checked_command({"BACKUP", "BEGIN", "CONTINUOUS"}));
  SLOTKV_ASSIGN_OR_RETURN(StreamStart start, read_stream_start(connection, shard_id));
  start.has_details = has_details;
  return start;
}

Result<std::optional<StreamStart>> begin_resumable_stream(client::Connection& connection,
                                                          ShardId shard_id,
                                                          std::optional<LogPosition> position) {
  client::Command command{"BACKUP", "BEGIN", "RESUMABLE"};
  if (position) {
    command.push_back(std::to_string(position->term.value));
    command.push_back(std::to_string(position->index.value));
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, connection.run_checked_command(command));
  if (reply.is_null()) {
    SLOTKV_RETURN_IF_ERROR(fetch_member_state(connection, shard_id));
    return std::optional<StreamStart>();
  }
  SLOTKV_ASSIGN_OR_RETURN(StreamStart start, read_stream_start(connection, shard_id));
  return std::optional(std::move(start));
}

Result<StreamChunk> read_stream_chunk(client::Connection& connection) {
  SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection.run_checked_command({"BACKUP", "READ"}));
  std::optional<StreamShardState> shard_state =
      reply.elements.size() == 3 ? decode_value<StreamShardState>(reply.elements[2].text)
                                 : std::nullopt;
  if (reply.elements.size() != 2 && !shard_state) {
    return connection.close_with_error({"the reply to BACKUP READ is malformed"});
  }
  StreamChunk chunk{.bytes = std::move(reply.elements[0].text),
                    .shard_state = std::move(shard_state).value_or(StreamShardState{})};
  if (!reply.elements[1].is_null()) {
    chunk.snapshot_time = make_unix_time(reply.elements[1].integer);
  }
  return chunk;
}

void wait_for_next_chunk(const StreamChunk& chunk) {
  if (chunk.snapshot_time && chunk.bytes.size() < kMinUnpacedChunkBytes) {
    std::this_thread::sleep_for(kFollowInterval);
  }
}

Status sample_node_clock(client::Connection& connection, ClockMapping& mapping, Duration offset) {
  for (int count = 0; count < kClockSamplesPerChunk; ++count) {
    const MonotonicTime send_time = read_monotonic_clock() + offset;
    SLOTKV_ASSIGN_OR_RETURN(const auto reply, connection.run_checked_command({"BACKUP", "CLOCK"}));
    mapping.add_sample(MonotonicTime(Duration(reply.integer)), send_time,
                       read_monotonic_clock() + offset);
  }
  if (mapping.needs_shard_sample()) {
    const MonotonicTime send_time = read_monotonic_clock() + offset;
    SLOTKV_ASSIGN_OR_RETURN(const Duration shard_time,
                            parse_time_reply(connection.run_checked_command({"TIME"})));
    mapping.add_shard_sample(shard_time, send_time, read_monotonic_clock() + offset);
  }
  return {};
}

bool is_control_effect(const Effect& effect) {
  return effect.kind == EffectKind::kSetSlotStatus || effect.kind == EffectKind::kSetRecord ||
         effect.kind == EffectKind::kDeleteRecord || effect.kind == EffectKind::kChangeTransactions;
}

}  // namespace slotkv::cli
