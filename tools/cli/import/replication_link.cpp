#include "cli/import/replication_link.h"

#include <sstream>

#include "cli/console.h"
#include "cli/import/source_commands.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kAcknowledgementInterval = 100ms;
constexpr Duration kCheckInterval = 200ms;
constexpr Duration kSilenceTimeout = 60s;  // The default repl-timeout. A source pings every 10 s.
constexpr size_t kMaxLineBytes = 4 * kKiB;

}  // namespace

Result<std::string> ReplicationLink::send_psync(const std::string& replication_id, int64_t offset) {
  SLOTKV_ASSIGN_OR_RETURN(connection_,
                          client::Connection::open(node_.get_endpoint(), node_.get_options()));
  // A source may refuse any of these. Without the version, Valkey 9 fails to write the types
  // that it has added, such as hashes with field TTLs.
  std::vector<client::Command> settings{{"REPLCONF", "capa", "eof", "capa", "psync2"},
                                        {"REPLCONF", "version", "9.2.0"}};
  if (!context_.options.follows_source) {
    settings.push_back({"REPLCONF", "rdb-only", "1"});
  }
  if (replication_id == "?") {
    settings.push_back(make_sync_marker());
  }
  SLOTKV_RETURN_IF_ERROR(connection_->run_pipeline(settings));
  // Only a standalone source is asked for its count, and it has one shard.
  std::unique_lock lock(context_.synchronization_mutex, std::defer_lock);
  if (replication_id != "?" && context_.followed_shard_slots.size() == 1) {
    lock.lock();
  }
  connection_->queue_command({"PSYNC", replication_id, std::to_string(offset)});
  last_input_time_ = read_monotonic_clock();
  parser_.reset();
  Result<std::string> line = read_line();
  // This marker follows the reply, because one without a synchronization would hide a replica.
  if (replication_id != "?" && line && line->starts_with('+')) {
    std::ignore =
        SourceNode(node_.get_endpoint(), node_.get_options()).run_command(make_sync_marker());
  }
  return line;
}

Result<std::optional<std::string>> ReplicationLink::request_snapshot() {
  SLOTKV_ASSIGN_OR_RETURN(const std::string line, send_psync("?", -1));
  if (line.starts_with("-ERR") || line.starts_with("-NOPERM")) {
    return {sanitize_text(line.substr(1))};
  }
  std::istringstream words(line);
  std::string keyword;
  int64_t offset = 0;
  if (!(words >> keyword >> replication_id_ >> offset) || keyword != "+FULLRESYNC") {
    return make_error("unexpected reply to PSYNC: {}", sanitize_text(line));
  }
  offset_ = offset;
  return {std::nullopt};
}

// The snapshot follows either "$<size>", or "$EOF:<delimiter>" and then precedes the delimiter.
Status ReplicationLink::read_snapshot(RdbHandler& handler) {
  SLOTKV_ASSIGN_OR_RETURN(const std::string header, read_line());
  if (!header.starts_with('$')) {
    return make_error("the source sent no snapshot: {}", sanitize_text(header));
  }
  ByteBuffer& buffer = connection_->get_input();
  size_t block_size = 0;
  RdbInput input([&]() -> Result<std::string_view> {
    buffer.consume_front(std::exchange(block_size, 0));
    SLOTKV_RETURN_IF_ERROR(wait_for_input(1));
    block_size = buffer.size();
    context_.counters.read_bytes += block_size;
    return buffer.get_view();
  });
  SLOTKV_RETURN_IF_ERROR(read_rdb_snapshot(input, handler));
  buffer.consume_front(block_size - input.count_buffered_bytes());

  const std::string delimiter = header.starts_with("$EOF:") ? header.substr(5) : "";
  SLOTKV_RETURN_IF_ERROR(wait_for_input(delimiter.size()));
  if (delimiter.empty() ? header != format_text("${}", input.get_offset())
                        : !buffer.get_view().starts_with(delimiter)) {
    input.mark_corrupt("the snapshot does not end where the source has declared");
  }
  buffer.consume_front(delimiter.size());
  return input.get_status();
}

Status ReplicationLink::poll_commands(const std::function<Status(Arguments)>& handle_command) {
  ByteBuffer& input = connection_->get_input();
  for (std::vector<std::string_view> arguments; !input.empty(); arguments.clear()) {
    const ParseResult result =
        parser_.parse_request(input.get_view(), kSourceRequestLimits, arguments);
    if (result.status == ParseStatus::kIncomplete) {
      break;
    }
    if (result.status == ParseStatus::kInvalid || !input.get_view().starts_with('*') ||
        arguments.empty()) {
      return make_error("the replication stream is corrupt at offset {}", get_offset());
    }
    SLOTKV_RETURN_IF_ERROR(handle_command(arguments));
    input.consume_front(result.request_bytes);
    offset_ += static_cast<int64_t>(result.request_bytes);
  }
  if (!is_connected()) {
    return resume_stream();
  }
  if (const MonotonicTime now = read_monotonic_clock(); now >= next_acknowledgement_time_) {
    next_acknowledgement_time_ = now + kAcknowledgementInterval;
    // Offset zero keeps the link alive, and keeps WAIT from counting the import as a replica.
    connection_->queue_command({"REPLCONF", "ACK", "0"});
  }
  const Status status = receive_input();
  return is_connected() ? status : Status{};
}

Status ReplicationLink::request_backlog(const std::string& replication_id, int64_t offset) {
  replication_id_ = replication_id;
  offset_ = offset;
  return request_continuation();
}

Status ReplicationLink::request_continuation() {
  std::string line;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      context_.timeout,
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(line, send_psync(replication_id_, offset_ + 1));
        return {};
      },
      [this] { return context_.tasks.check_cancellation(); }));
  if (line != "+CONTINUE " + replication_id_) {
    return make_error(
        "the replication stream cannot resume at offset {}: the source has restarted or failed "
        "over, or its repl-backlog-size or client-output-buffer-limit is too small",
        get_offset());
  }
  return {};
}

Status ReplicationLink::resume_stream() {
  SLOTKV_RETURN_IF_ERROR(request_continuation());
  print_line("Resumed the replication stream of {} at offset {}",
             format_endpoint(node_.get_endpoint()), get_offset());
  return {};
}

// A source that shuts down waits, with its writes paused, until each replica has acknowledged its
// offset or has disconnected. An acknowledgement would also count for WAIT, so the import fails.
Status ReplicationLink::check_source_state() {
  if (read_monotonic_clock() < next_check_time_) {
    return {};
  }
  const Result<client::Reply> info = node_.run_checked_command({"INFO"});
  next_check_time_ = read_monotonic_clock() + kCheckInterval;
  if (!info) {
    return {};  // The link itself detects a lost source.
  }
  if (client::find_info_field(info->text, "shutdown_in_milliseconds")) {
    return Error{"the source is shutting down"};
  }
  return context_.options.follows_source ? check_real_replica_count(node_, info->text) : Status{};
}

Status ReplicationLink::receive_input() {
  SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
  if (const Status status = check_source_state(); !status) {
    std::ignore = connection_->close_with_error(status.get_error());
    context_.tasks.report_status(status);  // This prevents a reconnection.
    return status;
  }
  const size_t previous_size = connection_->get_input().size();
  Status status = connection_->exchange_bytes(kPollInterval);
  const MonotonicTime now = read_monotonic_clock();
  if (connection_->get_input().size() > previous_size) {
    last_input_time_ = now;
    return {};  // The last bytes can arrive together with the end of the input.
  }
  if (status && now > last_input_time_ + kSilenceTimeout) {
    return connection_->close_with_error(make_error("no input for {} s", kSilenceTimeout / 1s));
  }
  return status;
}

Status ReplicationLink::wait_for_input(size_t byte_count) {
  while (connection_->get_input().size() < byte_count) {
    SLOTKV_RETURN_IF_ERROR(receive_input());
  }
  return {};
}

Result<std::string> ReplicationLink::read_line() {
  ByteBuffer& input = connection_->get_input();
  for (std::string line; line.size() < kMaxLineBytes;) {
    SLOTKV_RETURN_IF_ERROR(wait_for_input(1));
    const char byte = input.get_view().front();
    input.consume_front(1);
    if (byte == '\n' && !line.empty()) {
      return line;
    }
    if (byte != '\n' && byte != '\r') {
      line.push_back(byte);
    }
  }
  return make_error("a reply line exceeds {} bytes", kMaxLineBytes);
}

}  // namespace slotkv::cli
