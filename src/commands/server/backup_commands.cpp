#include "commands/backup_copier.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"
#include "util/features.h"
#include "util/reason_codes.h"

namespace slotkv {
namespace {

// A node has one ordinary stream and a few continuous ones, which bounds their memory. A follower
// has two while it renews its copy.
constexpr size_t kMaxContinuousStreamCount = 4;
// A new stream replaces one that is idle this long.
constexpr Duration kBackupIdleTimeout = 10s;
constexpr size_t kMaxBackupChunkBytes = 4 * kMiB;
constexpr Duration kCutPreparationTimeout = 500ms;
constexpr int64_t kMaxBackupPauseMs = 1000;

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

// Returns the pointer in `node` that a new stream may take, or null if all are in use.
std::weak_ptr<BackupCopier>* allocate_stream(NodeServices& node, bool is_continuous) {
  const auto is_free = [&](const auto& stream) {
    return release_idle_stream(stream, node.now.monotonic);
  };
  if (!is_continuous) {
    return is_free(node.backup) ? &node.backup : nullptr;
  }
  auto& streams = node.continuous_backups;
  std::erase_if(streams, [](const auto& stream) { return stream.expired(); });
  if (streams.size() < kMaxContinuousStreamCount) {
    return &streams.emplace_back();
  }
  const auto stream = std::ranges::find_if(streams, is_free);
  return stream == streams.end() ? nullptr : &*stream;
}

// BACKUP BEGIN [FOLLOW | CONTINUOUS]
void execute_backup_begin(ServerContext& context, ReplyWriter& reply) {
  const bool follows_writes = context.arguments.size() > 2;
  const bool is_continuous =
      follows_writes && equals_ignoring_case(context.arguments[2], "continuous");
  if (context.arguments.size() > 3 ||
      (follows_writes && !is_continuous && !equals_ignoring_case(context.arguments[2], "follow"))) {
    return reply.write_error("ERR syntax error");
  }
  NodeServices& node = context.node;
  context.session.backup.reset();
  if (node.recovery_state == RecoveryState::kAwaitsPlan || !node.in_doubt_slots.is_empty()) {
    return reply.write_error("CLUSTERDOWN The owner of a slot is unknown after a forced recovery");
  }
  if (const Status status = kContinuousBackupFeature.check_enabled(node.log.get_format_version());
      is_continuous && !status) {
    return reply.write_error(status.get_error());
  }
  std::weak_ptr<BackupCopier>* stream = allocate_stream(node, is_continuous);
  if (stream == nullptr) {
    return reply.write_error(make_error("ERR another connection is reading a backup of this node{}",
                                        kBackupBusyReason.suffix));
  }
  BackupCopier::Options options{
      .id = (node.statistics.run_id + context.session.id.value) & INT64_MAX,
      .follows_writes = follows_writes,
      .is_continuous = is_continuous,
      .max_backlog_bytes = node.settings.replication.max_backlog_bytes};
  if (follows_writes) {
    options.max_chunk_bytes =
        std::min(kMaxBackupChunkBytes, node.settings.clients.max_output_bytes / 4);
  }
  *stream = context.session.backup = std::make_shared<BackupCopier>(options, node.now.monotonic);
  follows_writes ? reply.write_integer(static_cast<int64_t>(options.id)) : reply.write_ok();
}

// BACKUP READ. The reply is held as a read's is, so a client receives only committed effects.
void execute_backup_read(ServerContext& context, ReplyWriter& reply) {
  std::shared_ptr<BackupCopier>& backup = context.session.backup;
  if (!backup) {
    return reply.write_error("ERR BACKUP READ without BACKUP BEGIN");
  }
  if (context.node.log.get_serving_role() != ServingRole::kPrimary) {
    backup.reset();
    return reply.write_error("ERR only a primary serves a backup");
  }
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
  reply.write_array_header(2);
  reply.write_bulk_string(chunk->bytes);
  chunk->snapshot_time ? reply.write_integer(to_unix_ms(*chunk->snapshot_time))
                       : reply.write_null();
  if (reply.has_overflowed()) {
    return;  // The command runs again, and must find the same bytes.
  }
  backup->consume_chunk(*chunk, context.node.now.monotonic);
  if (chunk->snapshot_time && !backup->get_options().follows_writes) {
    backup.reset();
  }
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
