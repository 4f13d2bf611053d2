#include "cli/backup/shard_copy.h"

#include "cli/backup/stream_chunk.h"
#include "cli/cluster/node_state.h"

namespace slotkv::cli {

ShardCopy::ShardCopy(client::ConnectionOptions options, ShardId shard_id, Endpoint primary,
                     std::filesystem::path spool_directory, Duration reply_timeout)
    : options_(std::move(options)),
      shard_id_(shard_id),
      primary_(std::move(primary)),
      spool_directory_(std::move(spool_directory)),
      reply_timeout_(reply_timeout),
      thread_([this](const std::stop_token& stop_token) {
        Status status = copy_stream(stop_token);
        const std::scoped_lock lock(mutex_);
        progress_.status = std::move(status);
      }) {}

ShardCopy::Progress ShardCopy::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

Result<std::unique_ptr<Keyspace>> ShardCopy::build_control_state(uint64_t end_offset) const {
  const std::scoped_lock lock(mutex_);
  return spool_->build_control_state(end_offset);
}

std::unique_ptr<EffectSpool> ShardCopy::take_spool() {
  thread_ = {};
  return std::move(spool_);
}

Status ShardCopy::open_control_connection() {
  if (!control_connection_ || !control_connection_->is_open()) {
    SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary_, options_));
    control_connection_ = std::make_unique<client::Connection>(std::move(connection));
  }
  return {};
}

Status ShardCopy::copy_stream(const std::stop_token& stop_token) {
  SLOTKV_RETURN_IF_ERROR(open_control_connection());
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply state,
                          control_connection_->run_checked_command({"CLUSTER", "NODESTATE"}));
  const NodeState node = parse_node_state(state);
  SLOTKV_RETURN_IF_ERROR(check_member_of_shard(node, shard_id_));
  {
    const std::scoped_lock lock(mutex_);
    progress_.expected_bytes = node.memory_bytes;
    spool_ = std::make_unique<EffectSpool>(EffectSpool::compute_partition_count(node.memory_bytes));
    SLOTKV_RETURN_IF_ERROR(record_spool_status(spool_->open_file(spool_directory_)));
  }

  client::ConnectionOptions options = options_;
  options.reply_timeout = reply_timeout_;
  SLOTKV_ASSIGN_OR_RETURN(auto connection, client::Connection::open(primary_, options));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply id,
                          connection.run_checked_command({"BACKUP", "BEGIN", "FOLLOW"}));
  stream_id_ = std::to_string(id.integer);
  while (!stop_token.stop_requested()) {
    SLOTKV_ASSIGN_OR_RETURN(const StreamChunk chunk, read_stream_chunk(connection));
    SLOTKV_RETURN_IF_ERROR(spool_chunk(chunk.bytes, chunk.snapshot_time.has_value()));
    wait_for_next_chunk(chunk);
  }
  return {};
}

Status ShardCopy::spool_chunk(std::string_view bytes, bool is_caught_up) {
  const std::scoped_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(record_spool_status(spool_->append_bytes(bytes)));
  progress_.spooled_bytes = spool_->get_end_offset();
  progress_.has_caught_up |= is_caught_up;
  return {};
}

Status ShardCopy::record_spool_status(Status status) {
  progress_.has_spool_error = !status;
  return status;
}

}  // namespace slotkv::cli
