// Records what a client with CLIENT TRACKING reads and writes. See docs/guide/tracking.md.

#include "execution/executor.h"
#include "pubsub/tracking_table.h"
#include "replication/replicated_log.h"

namespace slotkv {
namespace {

// Returns the next instant at which `key` or one of its fields expires.
UnixTime find_next_deadline(KeyReader reader, const SlotKey& key) {
  if (const Entry* entry = reader.find_key(key); entry != nullptr && entry->is_expiring_hash()) {
    reader.view_hash(*entry);
  }
  return reader.get_expiry_dependency().earliest_live;
}

// A replica has no uncommitted effects, so each that it applies follows its reads.
EffectPosition make_effect_position(const NodeServices& node, bool is_primary, size_t offset) {
  return is_primary ? EffectPosition{node.log.get_last_position().index + 1, offset}
                    : EffectPosition{};
}

}  // namespace

void Executor::track_read(const Request& request, const Unit& unit, TrackedClient& client) {
  if (!client.tracks_next_request() || request.command->keys.is_cursor) {
    return;
  }
  TrackingTable& table = node_.control.get_tracking_table();
  // A part's effects are rewritten, which changes their offsets.
  const EffectPosition position = make_effect_position(
      node_, is_primary(),
      unit.part != nullptr ? unit.savepoint.effect_bytes : keyspace_.get_open_effects().size());
  for (const SlotKey& key : request.keys) {
    table.record_read(client, key, position, find_next_deadline(make_key_reader(), key));
    // The limit is enforced between batches, but one request can read millions of keys.
    if (table.get_memory_bytes() / 2 > node_.settings.clients.max_tracking_bytes) [[unlikely]] {
      table.enforce_limits(/*max_key_count=*/0, node_.settings.clients.max_tracking_bytes);
    }
  }
}

// With NOLOOP, the client's reads outlast its write, which may have set a deadline.
void Executor::track_write(const Request& request, const TrackedClient& client) {
  for (const SlotKey& key :
       client.options.skips_own_writes ? request.keys : request.keys.first(0)) {
    node_.control.get_tracking_table().lower_deadline(key.get_name(),
                                                      find_next_deadline(make_key_reader(), key));
  }
}

ExecutionResult Executor::execute_tracked_request(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  const EffectPosition start =
      make_effect_position(node_, is_primary(), keyspace_.get_open_effects().size());
  const bool has_held_replies = is_primary() && !attempt.output.empty();
  const ExecutionResult result = execute_request(request, attempt);
  if (session.tracking == nullptr) {
    return result;
  }
  session.tracking->has_request_behind_write = has_held_replies && session.tracking->has_written;
  session.tracking->has_written =
      session.tracking->has_request_behind_write || result.reply_kind >= ReplyKind::kWrite;
  if (session.tracking->options.skips_own_writes) {
    node_.control.get_tracking_table().record_own_effects(*session.tracking, start,
                                                          keyspace_.get_open_effects().size());
  }
  if (result.wait_reason != WaitReason::kNone || session.transaction.is_open()) {
    return result;
  }
  if (session.is_proxied) {
    session.tracking.reset();
  } else {
    session.tracking->finish_command(request.command != nullptr ? request.command->name : "");
  }
  return result;
}

}  // namespace slotkv
