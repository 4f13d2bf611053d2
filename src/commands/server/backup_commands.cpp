#include "commands/backup_stream.h"
#include "commands/command_families.h"
#include "commands/server_context.h"
#include "replication/replicated_log.h"

namespace slotkv {
namespace {

// A node has one stream, which bounds its memory. A new backup replaces one that is idle this long.
constexpr Duration kBackupIdleTimeout = 10s;

// BACKUP BEGIN
void execute_backup_begin(ServerContext& context, ReplyWriter& reply) {
  NodeServices& node = context.node;
  context.session.backup.reset();
  if (const std::shared_ptr<BackupStream> other_backup = node.backup.lock()) {
    if (node.now.monotonic < other_backup->get_last_read_time() + kBackupIdleTimeout) {
      return reply.write_error("ERR another connection is reading a backup of this node");
    }
    other_backup->cancel_stream();
  }
  node.backup = context.session.backup = std::make_shared<BackupStream>(
      node.settings.replication.max_backlog_bytes, node.now.monotonic);
  reply.write_ok();
}

// BACKUP READ. The reply is held as a read's is, so a client receives only committed effects.
void execute_backup_read(ServerContext& context, ReplyWriter& reply) {
  std::shared_ptr<BackupStream>& backup = context.session.backup;
  if (!backup) {
    return reply.write_error("ERR BACKUP READ without BACKUP BEGIN");
  }
  if (context.node.log.get_serving_role() != ServingRole::kPrimary) {
    backup.reset();
    return reply.write_error("ERR only a primary serves a backup");
  }
  if (backup->is_broken()) {
    backup.reset();
    return reply.write_error("ERR the backup was interrupted by a failover, or read too slowly");
  }
  const std::optional<BackupChunk>& chunk = backup->get_chunk();
  if (!chunk) {
    context.should_retry = true;
    return;
  }
  reply.write_array_header(2);
  reply.write_bulk_string(chunk->effects.get_view());
  chunk->snapshot_time ? reply.write_integer(to_unix_ms(*chunk->snapshot_time))
                       : reply.write_null();
  // After an overflow the command runs again, and must find the same chunk.
  if (!reply.has_overflowed()) {
    chunk->snapshot_time ? backup.reset() : backup->consume_chunk(context.node.now.monotonic);
  }
}

constexpr CommandFlags kBackupFlags{
    .is_admin = true, .forbids_transaction = true, .reads_replicated_state = true};

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"backup|begin", 2, execute_backup_begin, {}, kBackupFlags,
     "Opens a stream of the shard's state on this connection, for `slotkv backup`."},
    {"backup|read", 2, execute_backup_read, {}, kBackupFlags,
     "Returns the next chunk of the stream and, with the last one, the shard time."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_backup_commands() { return kCommands; }

}  // namespace slotkv
