#include <ranges>

#include "commands/backup_copier.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "transfer/transfer_manager.h"
#include "util/features.h"
#include "util/reason_codes.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A node has one ordinary stream, and this many continuous ones that are copying the keys, which
// bounds their memory. The others share the ChangeHistory.
constexpr size_t kMaxContinuousCopyCount = 4;
// A new stream replaces one that is idle this long.
constexpr Duration kBackupIdleTimeout = 10s;
constexpr size_t kMaxBackupChunkBytes = 4 * kMiB;
constexpr Duration kCutPreparationTimeout = 500ms;
constexpr int64_t kMaxBackupPauseMs = 1000;
constexpr std::string_view kNotPrimaryError = "ERR only a primary serves a backup";

struct BeginRequest {
  bool follows_writes = false;
  bool is_continuous = false;
  bool has_details = false;
  bool is_resumable = false;
  std::optional<LogPosition> position;
};

std::optional<BeginRequest> parse_begin_request(Arguments arguments) {
  if (arguments.size() == 2) {
    return BeginRequest{};
  }
  const bool is_resumable = equals_ignoring_case(arguments[2], "resumable");
  const bool has_details = is_resumable || equals_ignoring_case(arguments[2], "detailed");
  const bool is_continuous = has_details || equals_ignoring_case(arguments[2], "continuous");
  BeginRequest request{/*follows_writes=*/true, is_continuous, has_details, is_resumable};
  if (arguments.size() == 3 && (is_continuous || equals_ignoring_case(arguments[2], "follow"))) {
    return request;
  }
  if (arguments.size() != 5 || !is_resumable) {
    return std::nullopt;
  }
  const int64_t term = parse_int64(arguments[3]).value_or(0);
  const int64_t index = parse_int64(arguments[4]).value_or(0);
  request.position = {Term{static_cast<uint64_t>(term)}, LogIndex{static_cast<uint64_t>(index)}};
  return term > 0 && index > 0 ? std::optional(request) : std::nullopt;
}

// Returns whether `stream` has ended, or was idle and is cancelled now.
bool release_idle_stream(const std::weak_ptr<BackupCopier>& stream, MonotonicTime now) {
  if (const std::shared_ptr<BackupCopier> backup = stream.lock()) {
    if (now < backup->get_last_read_time() + kBackupIdleTimeout) {
      return false;
    }
    backup->cancel_copy({"it was idle, and another backup has replaced it"});
  }
  return true;
}

// Returns the pointer in `node` that a new stream may take, or null if too many are copying.
std::weak_ptr<BackupCopier>* allocate_stream(NodeServices& node, const BeginRequest& request) {
  const auto is_free = [&](const auto& stream) {
    return release_idle_stream(stream, node.now.monotonic);
  };
  if (!request.is_continuous) {
    return is_free(node.backup) ? &node.backup : nullptr;
  }
  auto& streams = node.continuous_backups;
  std::erase_if(streams, [](const auto& stream) { return stream.expired(); });
  auto copies =
      streams | std::views::filter([](const auto& stream) { return stream.lock()->is_copying(); });
  const bool is_admitted = request.position ||
                           std::cmp_less(std::ranges::distance(copies), kMaxContinuousCopyCount) ||
                           std::ranges::any_of(copies, is_free);
  return is_admitted ? &streams.emplace_back() : nullptr;
}

// BACKUP BEGIN [FOLLOW | CONTINUOUS | DETAILED | RESUMABLE [term index]]
void execute_backup_begin(ServerContext& context, ReplyWriter& reply) {
  const std::optional<BeginRequest> request = parse_begin_request(context.arguments);
  if (!request) {
    return reply.write_error("ERR syntax error");
  }
  NodeServices& node = context.node;
  context.session.backup.reset();
  if (node.recovery_state == RecoveryState::kAwaitsPlan || !node.in_doubt_slots.is_empty()) {
    return reply.write_error("CLUSTERDOWN The owner of a slot is unknown after a forced recovery");
  }
  const Feature& feature =
      request->is_resumable ? kResumableBackupFeature : kContinuousBackupFeature;
  if (const Status status = feature.check_enabled(node.log.get_format_version());
      request->is_continuous && !status) {
    return reply.write_error(status.get_error());
  }
  if (const std::optional<LogPosition>& position = request->position) {
    if (node.log.get_serving_role() != ServingRole::kPrimary) {
      return reply.write_error(kNotPrimaryError);
    }
    if (!node.changes->can_continue_after(*position) ||
        get_recovery_epoch(position->term.value) != node.log.get_recovery_epoch()) {
      return reply.write_null();
    }
  }
  std::weak_ptr<BackupCopier>* stream = allocate_stream(node, *request);
  if (stream == nullptr) {
    return reply.write_error(make_error("ERR another connection is reading a backup of this node{}",
                                        kBackupBusyReason.suffix));
  }
  BackupCopier::Options options{
      .id = (node.statistics.run_id + context.session.id.value) & INT64_MAX,
      .follows_writes = request->follows_writes,
      .is_continuous = request->is_continuous,
      .has_details = request->has_details,
      .is_resumable = request->is_resumable,
      .term = node.log.get_term(),
      .max_backlog_bytes = node.settings.replication.max_backlog_bytes};
  if (options.follows_writes) {
    options.max_chunk_bytes =
        std::min(kMaxBackupChunkBytes, node.settings.clients.max_output_bytes / 4);
  }
  *stream = context.session.backup = std::make_shared<BackupCopier>(options, node.now.monotonic);
  if (request->position) {
    context.session.backup->start_after(*request->position, *node.changes);
  }
  options.follows_writes ? reply.write_integer(static_cast<int64_t>(options.id)) : reply.write_ok();
}

// A handoff is lost if the map shows it, and the log has neither its job nor its activation.
SlotSet list_lost_slots(const NodeServices& node) {
  SlotSet lost_slots;
  if (node.log.get_recovery_epoch().value == 0 &&
      node.keyspace.count_slots(SlotState::kReserved) == 0) {
    return lost_slots;
  }
  for (const auto& [range, assignment] : node.cluster_map.get_assigned_ranges()) {
    if (assignment.owner != node.log.get_shard_id()) {
      continue;
    }
    for (const Slot slot : SlotSet{{range}}.list_slots()) {
      if (const SlotStatus& status = node.keyspace.get_slot_status(slot);
          status.state == SlotState::kReserved ||
          (status.state == SlotState::kAbsent && status.epoch < assignment.epoch &&
           !node.transfers.find_move(slot))) {
        lost_slots.insert_slot(slot);
      }
    }
  }
  return lost_slots;
}

// BACKUP READ. The reply is held as a read's is, so a client receives only committed effects.
void execute_backup_read(ServerContext& context, ReplyWriter& reply) {
  std::shared_ptr<BackupCopier>& backup = context.session.backup;
  if (!backup) {
    return reply.write_error("ERR BACKUP READ without BACKUP BEGIN");
  }
  if (context.node.log.get_serving_role() != ServingRole::kPrimary) {
    backup.reset();
    return reply.write_error(kNotPrimaryError);
  }
  NodeServices& node = context.node;
  backup->read_changes(*node.changes, {node.now.monotonic, node.log.get_shard_time()});
  if (const Status status = backup->get_status(); !status) {
    backup.reset();
    return reply.write_error(
        make_error("ERR the backup was interrupted: {}", status.get_error().message));
  }
  const std::optional<BackupChunk> chunk = backup->peek_chunk();
  if (!chunk) {
    context.should_retry = true;
    return;
  }
  const bool has_shard_state = backup->get_options().has_details && chunk->snapshot_time;
  reply.write_array_header(has_shard_state ? 3 : 2);
  reply.write_bulk_string(chunk->bytes);
  chunk->snapshot_time ? reply.write_integer(to_unix_ms(*chunk->snapshot_time))
                       : reply.write_null();
  if (has_shard_state) {
    reply.write_bulk_string(
        encode_value(StreamShardState{backup->is_drained(), list_lost_slots(node)}));
  }
  if (reply.has_overflowed()) {
    return;  // The command runs again, and must find the same bytes.
  }
  backup->consume_chunk(*chunk, context.node.now.monotonic);
  if (chunk->snapshot_time && !backup->get_options().follows_writes) {
    backup.reset();
  }
}

// BACKUP CLOCK. The reply awaits no quorum round, which would lengthen only half of its round trip.
void execute_backup_clock(ServerContext& context, ReplyWriter& reply) {
  const MonotonicTime now = context.node.now.monotonic + context.node.control.read_batch_duration();
  reply.write_integer(now.time_since_epoch().count());
}

// Returns the stream whose ID is argument 2, or writes an error and returns null.
std::shared_ptr<BackupCopier> find_backup_copier(ServerContext& context, ReplyWriter& reply) {
  std::shared_ptr<BackupCopier> backup = context.node.backup.lock();
  if (!backup || context.arguments[2] != std::to_string(backup->get_options().id) ||
      context.node.log.get_serving_role() != ServingRole::kPrimary) {
    reply.write_error(make_error("ERR this node is not a primary with backup stream '{}'",
                                 sanitize_text(context.arguments[2])));
    return nullptr;
  }
  return backup;
}

void write_cut_status(const Status& status, ReplyWriter& reply) {
  status ? reply.write_ok() : reply.write_error(make_error("ERR {}", status.get_error().message));
}

// BACKUP PREPARE id
void execute_backup_prepare(ServerContext& context, ReplyWriter& reply) {
  if (const std::shared_ptr<BackupCopier> backup = find_backup_copier(context, reply)) {
    write_cut_status(backup->prepare_cut(context.node.now.monotonic + kCutPreparationTimeout),
                     reply);
  }
}

// BACKUP PAUSE id milliseconds. The reply awaits no commit, since writes wait for its round trip.
void execute_backup_pause(ServerContext& context, ReplyWriter& reply) {
  const std::optional<int64_t> duration_ms = parse_int64(context.arguments[3]);
  if (!duration_ms || *duration_ms < 1 || *duration_ms > kMaxBackupPauseMs) {
    return reply.write_error(
        make_error("ERR milliseconds must be an integer from 1 to {}", kMaxBackupPauseMs));
  }
  if (const std::shared_ptr<BackupCopier> backup = find_backup_copier(context, reply)) {
    write_cut_status(backup->pause_writes(context.node.now.monotonic + Milliseconds(*duration_ms)),
                     reply);
  }
}

// BACKUP RESUME id. The reply is held as a read's is, so it shows that the cut is committed, and
// that no later primary had committed anything when the command was sent.
void execute_backup_resume(ServerContext& context, ReplyWriter& reply) {
  const std::shared_ptr<BackupCopier> backup = find_backup_copier(context, reply);
  if (!backup) {
    return;
  }
  if (backup->is_pause_pending()) {
    context.should_retry = true;
    return;
  }
  const Result<BackupCut> cut = backup->resume_writes();
  if (!cut) {
    return write_cut_status(cut.get_error(), reply);
  }
  reply.write_array_header(2);
  reply.write_integer(static_cast<int64_t>(cut->offset));
  reply.write_integer(to_unix_ms(cut->snapshot_time));
}

constexpr CommandFlags kBackupFlags{
    .is_admin = true, .forbids_transaction = true, .reads_replicated_state = true};
constexpr CommandFlags kUnconfirmedBackupFlags{.is_admin = true, .forbids_transaction = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"backup|begin", -2, execute_backup_begin, {}, kBackupFlags,
     "Opens a stream of the shard's state on this connection, for `slotkv backup`."},
    {"backup|clock", 2, execute_backup_clock, {}, kUnconfirmedBackupFlags,
     "Returns the node's monotonic clock in microseconds, to order the writes of different shards."},
    {"backup|pause", 4, execute_backup_pause, {}, kUnconfirmedBackupFlags,
     "Delays writes for at most the given time, to cut the streams of all shards at one instant."},
    {"backup|prepare", 3, execute_backup_prepare, {}, kUnconfirmedBackupFlags,
     "Delays the heaviest writers for at most 500 ms, so that a pause can be short."},
    {"backup|read", 2, execute_backup_read, {}, kBackupFlags,
     "Returns the next chunk of the stream and, once it has caught up, the shard time."},
    {"backup|resume", 3, execute_backup_resume, {}, kBackupFlags,
     "Ends the pause, and returns the stream offset and shard time of the cut."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_backup_commands() { return kCommands; }

}  // namespace slotkv
