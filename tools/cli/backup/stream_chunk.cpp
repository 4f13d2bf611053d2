#include "cli/backup/stream_chunk.h"

#include <thread>

#include "cli/cluster/node_state.h"
#include "commands/backup_copier.h"
#include "replication/replicated_log.h"

namespace slotkv::cli {
namespace {

// A stream that has caught up with a chunk below this size is read again after the interval. Each
// read costs a quorum round, so many shards that were polled faster would delay a cut.
constexpr size_t kMinUnpacedChunkBytes = 256 * kKiB;
constexpr Duration kFollowInterval = 100ms;

}  // namespace

Result<StreamStart> begin_continuous_stream(client::Connection& connection, ShardId shard_id) {
  SLOTKV_RETURN_IF_ERROR(connection.run_checked_command({"BACKUP", "BEGIN", "CONTINUOUS"}));
  // From its first chunk on, the stream ends with the term, so a later reply describes that term.
  SLOTKV_ASSIGN_OR_RETURN(StreamChunk chunk, read_stream_chunk(connection));
  SLOTKV_ASSIGN_OR_RETURN(const auto reply,
                          connection.run_checked_command({"CLUSTER", "NODESTATE"}));
  const NodeState node = parse_node_state(reply);
  SLOTKV_RETURN_IF_ERROR(check_member_of_shard(node, shard_id));
  return StreamStart{std::move(chunk), get_recovery_epoch(node.term).value != 0};
}

Result<StreamChunk> read_stream_chunk(client::Connection& connection) {
  SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection.run_checked_command({"BACKUP", "READ"}));
  if (reply.elements.size() != 2) {
    return connection.close_with_error({"the reply to BACKUP READ is malformed"});
  }
  StreamChunk chunk{std::move(reply.elements[0].text)};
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

std::optional<UnixTime> decode_mark(const Effect& effect) {
  if (effect.kind != EffectKind::kSetRecord || effect.name != kBackupMarkName ||
      effect.value.size() != sizeof(int64_t)) {
    return std::nullopt;
  }
  return make_unix_time(load_fixed<int64_t>(effect.value.data()));
}

bool is_control_effect(const Effect& effect) {
  return effect.kind == EffectKind::kSetSlotStatus || effect.kind == EffectKind::kSetRecord ||
         effect.kind == EffectKind::kDeleteRecord || effect.kind == EffectKind::kChangeTransactions;
}

}  // namespace slotkv::cli
