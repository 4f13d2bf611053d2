#include "cli/import/shard_reader.h"

#include "cli/console.h"
#include "cli/import/source_commands.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

// Each attempt makes the source fork.
constexpr size_t kMaxSnapshotAttemptCount = 3;
constexpr Duration kSavePollInterval = 50ms;
constexpr const char* kFailoverMessage =
    "the source has failed over or restarted during the import";

int64_t compute_field_change(const std::string& previous_info, const std::string& info,
                             const char* name) {
  const auto parse_field = [&](const std::string& text) {
    return parse_int64(client::find_info_field(text, name).value_or("")).value_or(0);
  };
  return parse_field(info) - parse_field(previous_info);
}

// A fork alone does not show that, since the script debugger forks beside a save.
bool has_started_another_save(const std::string& previous_info, const std::string& info) {
  return compute_field_change(previous_info, info, "total_forks") != 0 &&
         (compute_field_change(previous_info, info, "rdb_last_save_time") != 0 ||
          compute_field_change(previous_info, info, "rdb_current_bgsave_time_sec") < 0);
}

// Redis 6.2 does not count subcommands.
bool shows_no_statistics_reset(const std::string& info) {
  return parse_source_version(client::find_info_field(info, "redis_version").value_or("")) >=
             SourceVersion{7, 0} &&
         !client::find_info_field(info, "cmdstat_config|resetstat");
}

}  // namespace

Status ShardReader::add_endpoint(Status status) const {
  const std::string prefix = format_endpoint(shard_.endpoint) + ": ";
  if (status || status.get_error().message.starts_with(prefix)) {
    return status;
  }
  return Error{prefix + status.get_error().message};
}

Status ShardReader::spool_snapshot() {
  SLOTKV_RETURN_IF_ERROR(check_topology());
  if (context_.options.follows_source) {
    SLOTKV_RETURN_IF_ERROR(check_follow_support());
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO"}));
    stream_.set_source_version(info.text);
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply key_count, node_.run_command({"DBSIZE"}));
  context_.counters.total_source_key_count += key_count.integer;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const bool was_primary = is_primary_;
    Status status = try_spool_snapshot();
    if (status) {
      SLOTKV_RETURN_IF_ERROR(check_topology());
      if (context_.options.follows_source) {
        return {};
      }
      status = check_not_replaced();
      // A demotion closes the connections of that check, and replaces the replication ID.
      SLOTKV_RETURN_IF_ERROR(shard_.primary_id.empty() ? check_topology() : Status{});
      if (was_primary && !is_primary_) {
        SLOTKV_RETURN_IF_ERROR(context_.report_incomplete(kFailoverMessage));
      }
      return status;
    }
    const bool is_connected = is_scanning_ ? node_.is_connected() : link_.is_connected();
    if (is_connected || has_stalled_save_ || attempt_count == kMaxSnapshotAttemptCount) {
      return status;
    }
    print_line("Reading the shard again: {}", add_endpoint(status).get_error().message);
    for (const Slot slot : shard_.slots.list_slots()) {
      context_.spool.clear_slot(slot);
    }
    SLOTKV_RETURN_IF_ERROR(retry_until_success(
        context_.timeout, [this] { return check_topology(); },
        [this] { return context_.tasks.check_cancellation(); }));
  }
}

Status ShardReader::try_spool_snapshot() {
  is_scanning_ = false;
  if (context_.options.uses_scan) {
    return scan_keyspace("--scan");
  }
  if (!context_.options.follows_source) {
    SLOTKV_RETURN_IF_ERROR(wait_for_earlier_save());
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<std::string> refusal, link_.request_snapshot());
  if (!refusal) {
    ValueSpooler spooler(context_, shard_.slots, DuplicateKeys::kImpossible,
                         context_.options.follows_source ? stream_.make_snapshot_handlers()
                                                         : ValueSpooler::KeyHandlers{});
    return link_.read_snapshot(spooler);
  }
  if (context_.options.follows_source) {
    return make_error("--follow needs PSYNC, which the source refused: {}", *refusal);
  }
  return scan_keyspace(*refusal);
}

// A source attaches PSYNC to a running save for another replica, and sends the writes since its
// start only in the stream. Offsets cannot reveal that, since they do not advance without a
// backlog.
Status ShardReader::wait_for_earlier_save() {
  MonotonicTime progress_time = read_monotonic_clock();
  for (std::string previous_info;; std::this_thread::sleep_for(kSavePollInterval)) {
    SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO"}));
    if (client::find_info_field(info.text, "rdb_bgsave_in_progress") != "1" ||
        (!previous_info.empty() && has_started_another_save(previous_info, info.text))) {
      return {};
    }
    if (previous_info.empty()) {
      print_line("Waiting for the background save of {} to end", format_endpoint(shard_.endpoint));
    } else if (compute_field_change(previous_info, info.text, "current_save_keys_processed") != 0) {
      progress_time = read_monotonic_clock();
    } else if (read_monotonic_clock() - progress_time > context_.timeout) {
      has_stalled_save_ = true;
      return Error{
          "the source's background save has made no progress within --timeout. End that save, "
          "raise --timeout, or add --scan"};
    }
    previous_info = info.text;
  }
}

Status ShardReader::scan_keyspace(std::string_view reason) {
  is_scanning_ = true;
  print_warning(
      "reading {} with SCAN and DUMP ({}). This is not a snapshot: concurrent writes may be "
      "missed, and transactions may arrive in part",
      format_endpoint(shard_.endpoint), reason);
  SLOTKV_ASSIGN_OR_RETURN(const std::string initial_counters, fetch_write_counters());
  SLOTKV_RETURN_IF_ERROR(KeyFetcher(context_, node_, shard_.slots).scan_keyspace());
  SLOTKV_ASSIGN_OR_RETURN(const std::string final_counters, fetch_write_counters());
  if (!context_.options.uses_scan &&
      (final_counters != initial_counters || final_counters.empty())) {
    return Error{
        "the source may have accepted writes while it was scanned. Allow PSYNC, stop its writers, "
        "or add --scan to accept a copy that is not a snapshot"};
  }
  return {};
}

Result<std::string> ShardReader::fetch_write_counters() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO"}));
  if (client::find_info_field(info.text, "master_link_status") == "down") {
    return Error{"the source is a replica without a link to its primary, and may be stale"};
  }
  const auto change_count = client::find_info_field(info.text, "rdb_changes_since_last_save");
  const auto save_time = client::find_info_field(info.text, "rdb_last_save_time");
  return change_count && save_time ? format_text("{} {}", *change_count, *save_time) : "";
}

Status ShardReader::check_topology() {
  const std::scoped_lock lock(node_mutex_);
  SLOTKV_ASSIGN_OR_RETURN(const SourceTopology topology, node_.fetch_topology());
  if (std::ranges::none_of(topology.shards, [this](const SourceShard& shard) {
        return shard.primary_id == shard_.primary_id && shard.slots == shard_.slots;
      })) {
    return Error{"the source has failed over or moved slots during the import"};
  }
  is_primary_ = client::find_info_field(topology.info, "role") == "master";
  return topology.check_owners(source_shards_);
}

// A primary that is cut off does not know of its replica's promotion. After CLUSTER FAILOVER
// TAKEOVER it can even report cluster_state:ok, so each replica must answer.
Status ShardReader::check_not_replaced() {
  const std::scoped_lock lock(node_mutex_);
  if (shard_.primary_id.empty()) {
    return check_sentinel_primary();
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto nodes, node_.fetch_cluster_nodes());
  client::ConnectionOptions options = connection_options_;
  options.reply_timeout = kReplicaReplyTimeout;
  for (const SourceClusterNode& replica : nodes) {
    if (!replica.may_replicate(shard_)) {
      continue;
    }
    SLOTKV_RETURN_IF_ERROR(context_.tasks.check_cancellation());
    const auto topology = SourceNode(replica.endpoint, options).fetch_unchecked_topology();
    if (!topology || topology->nodes.empty() || topology->nodes.front().id != replica.id) {
      SLOTKV_RETURN_IF_ERROR(context_.report_incomplete(format_text(
          "the source may have failed over: its replica {} cannot be verified. Repair it, or stop "
          "it and remove it with CLUSTER FORGET",
          sanitize_text(format_endpoint(replica.endpoint)))));
    } else if (topology->nodes.front().primary_id != shard_.primary_id) {
      SLOTKV_RETURN_IF_ERROR(topology->check_owners({shard_}));
    }
  }
  return {};
}

// A deposed primary keeps its role until Sentinel reconfigures it, which takes 8 s or more.
Status ShardReader::check_sentinel_primary() {
  SLOTKV_RETURN_IF_ERROR(wait_for_sentinel_reconnection(node_));
  const Result<std::optional<Endpoint>> primary = fetch_sentinel_primary(node_);
  if (primary && (!*primary || is_sentinel_primary(node_, **primary))) {
    return {};
  }
  client::ConnectionOptions options = connection_options_;
  options.reply_timeout = kReplicaReplyTimeout;
  const client::Command command{"INFO", "replication"};
  const Result<client::Reply> primary_info =
      primary ? SourceNode(**primary, options).run_checked_command(command) : primary.get_error();
  if (!primary_info) {
    return context_.report_unconfirmed_primary(
        format_text("cannot verify that no Sentinel has replaced the source ({})",
                    sanitize_text(primary_info.get_error().message, kKiB)),
        shard_.endpoint);
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, node_.run_checked_command(command));
  if (client::find_info_field(info.text, "master_replid") ==
      client::find_info_field(primary_info->text, "master_replid")) {
    return {};
  }
  return context_.report_incomplete(
      format_text("the source has failed over: its Sentinel names the primary {}. Import from that",
                  sanitize_text(format_endpoint(**primary))));
}

Status ShardReader::check_follow_support() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO"}));
  if (client::find_info_field(info.text, "role") != "master") {
    return Error{"--follow needs a primary, because pausing a replica stops no writes"};
  }
  const std::scoped_lock lock(node_mutex_);
  SLOTKV_ASSIGN_OR_RETURN(const SourceVersion version, node_.fetch_version());
  if (version < SourceVersion{6, 2}) {
    return make_error("--follow needs CLIENT PAUSE WRITE of version 6.2 or later, not {}.{}",
                      version.first, version.second);
  }
  // Reports a missing permission before the copy instead of after it.
  SLOTKV_RETURN_IF_ERROR(KeyFetcher(context_, node_, shard_.slots).check_permissions());
  if (!context_.options.is_dry_run) {
    return node_.pause_writes(0ms);
  }
  // The invalid timeout changes nothing, and the source checks permissions first.
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          node_.run_command({"CLIENT", "PAUSE", "invalid", "WRITE"}));
  return reply.text.starts_with("ERR timeout")
             ? Status{}
             : make_error("the source refused CLIENT PAUSE: {}", sanitize_text(reply.text));
}

Status ShardReader::follow_stream(const std::atomic<bool>& should_stop) {
  while (!should_stop) {
    SLOTKV_RETURN_IF_ERROR(link_.poll_commands([this](Arguments arguments) {
      const std::scoped_lock lock(stream_mutex_);
      return stream_.handle_command(arguments);
    }));
  }
  return {};
}

Result<std::pair<std::string, int64_t>> ShardReader::fetch_replication_offset() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO", "replication"}));
  const auto replication_id = client::find_info_field(info.text, "master_replid");
  const std::optional<int64_t> offset =
      parse_int64(client::find_info_field(info.text, "master_repl_offset").value_or(""));
  if (!replication_id || !offset || client::find_info_field(info.text, "role") != "master") {
    return Error{kFailoverMessage};
  }
  return std::pair{std::string(*replication_id), *offset};
}

Status ShardReader::verify_no_writes_since(const FinishedSlots& finished, TargetCluster& target) {
  const ReplicationOffsets& drained_offsets = finished.drained_offsets;
  SLOTKV_ASSIGN_OR_RETURN(const auto current, fetch_replication_offset());
  const auto& [replication_id, end_offset] = current;
  const auto drained = drained_offsets.find(replication_id);
  if (drained == drained_offsets.end()) {
    return Error{
        "the target has no drained offset for this replication ID: the source has restarted, "
        "failed over or freed its backlog, it is another source, or the job history has "
        "overflowed"};
  }
  // PING also advances the offset, so the commands in between decide.
  const bool is_fenced = is_source_fenced();
  ReplicationLink link(context_, shard_.endpoint, connection_options_);
  SLOTKV_RETURN_IF_ERROR(link.request_backlog(replication_id, drained->second.offset));
  FencedDeletions deletions;
  while (link.get_offset() < end_offset) {
    SLOTKV_RETURN_IF_ERROR(link.poll_commands([&](Arguments arguments) -> Status {
      const std::string name = to_lower_case(arguments[0]);
      if (is_fenced && may_pass_fence(name)) {
        deletions.add_command(arguments, finished.slots, context_.options.keys);
      } else if (is_replicated_write(name)) {
        return make_error("the source accepted {} after the drained offset {}",
                          sanitize_text(to_upper_case(arguments[0])), drained->second.offset);
      }
      return {};
    }));
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO", "all"}));
  // After a reset of the statistics, an equal count is no evidence.
  if (count_write_calls(info.text) == drained->second.write_call_count &&
      shows_no_statistics_reset(info.text)) {
    return {};
  }
  const std::scoped_lock lock(node_mutex_);
  return deletions.verify_expired(context_, node_, target);
}

Result<int64_t> ShardReader::fetch_write_call_count() {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, run_command({"INFO", "commandstats"}));
  return count_write_calls(info.text);
}

// The target is the weaker evidence: it cannot excuse an eviction, and its clients change keys.
Status ShardReader::verify_late_deletions(TargetCluster& target) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t write_call_count, fetch_write_call_count());
  if (write_call_count == final_write_call_count_) {
    return {};
  }
  const std::scoped_lock lock(stream_mutex_, node_mutex_);
  return stream_.get_late_deletions().verify_expired(context_, node_, target);
}

Result<WriteCounts> ShardReader::drain_stream() {
  SLOTKV_ASSIGN_OR_RETURN(const auto current, fetch_replication_offset());
  if (current.first != link_.get_replication_id()) {
    return Error{kFailoverMessage};
  }
  const int64_t offset = current.second;
  const MonotonicTime deadline = read_monotonic_clock() + context_.timeout;
  SLOTKV_RETURN_IF_ERROR(context_.tasks.wait_until(
      [&] { return link_.get_offset() >= offset || read_monotonic_clock() > deadline; }));
  if (link_.get_offset() < offset) {
    return make_error("timed out at replication offset {} of {}", link_.get_offset(), offset);
  }
  const std::scoped_lock lock(stream_mutex_);
  return stream_.get_write_counts();
}

Status ShardReader::pause_writes(std::chrono::milliseconds duration) {
  const std::scoped_lock lock(node_mutex_);
  return node_.pause_writes(duration);
}

bool ShardReader::is_source_fenced() {
  const std::scoped_lock lock(node_mutex_);
  return is_node_fenced(node_);
}

Status ShardReader::spool_final_state() {
  is_final_state_fenced_ = is_source_fenced();
  SLOTKV_ASSIGN_OR_RETURN(final_write_call_count_, fetch_write_call_count());
  // The offset is read first, so that the spool has every write up to it.
  SLOTKV_ASSIGN_OR_RETURN(const auto current, fetch_replication_offset());
  final_offset_ = current.second;
  SLOTKV_ASSIGN_OR_RETURN(final_counts_, drain_stream());
  const std::scoped_lock lock(stream_mutex_);
  return stream_.fetch_dirty_keys();
}

// The offset cannot show that nothing was written: a paused source still replicates PING, and a
// fenced one also deletes expired keys. The spool has their deadlines.
Status ShardReader::confirm_final_state() {
  const std::scoped_lock lock(final_state_mutex_);
  const bool is_fenced = is_source_fenced();
  SLOTKV_ASSIGN_OR_RETURN(const WriteCounts counts, drain_stream());
  if (counts.client_count != final_counts_.client_count ||
      (!is_final_state_fenced_ && counts.ambiguous_count != final_counts_.ambiguous_count)) {
    return Error{"the source accepted writes during the cut-over: its pause or fence has ended"};
  }
  if (is_final_state_fenced_ && !is_fenced) {
    return Error{"the source's fence has ended during the cut-over"};
  }
  is_final_state_fenced_ = is_fenced;
  return check_topology();
}

Result<client::Reply> ShardReader::run_command(const client::Command& command) {
  const std::scoped_lock lock(node_mutex_);
  return node_.run_checked_command(command);
}

}  // namespace slotkv::cli
