#pragma once

#include <memory>
#include <string>

#include "commands/blocked_request.h"
#include "commands/client_presence.h"
#include "commands/command_spec.h"
#include "commands/transaction_queue.h"
#include "protocol/link_records.h"
#include "protocol/reply_writer.h"
#include "pubsub/subscription_table.h"
#include "transaction/lock_wait.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "util/read_position.h"
#include "util/slot_set.h"
#include "wal/log_entry.h"

namespace slotkv {

class BackupCopier;
class TrackedClient;
struct CatalogChange;
struct TrackingChannel;

// A pending WAIT. It ends once `replica_count` replicas hold the entry at `index`.
struct ReplicationWait {
  size_t replica_count = 0;
  LogIndex index;
  MonotonicTime deadline;
};

// See CLIENT REPLY. kSkipNext lasts only for that command itself.
enum class ReplyMode : uint8_t { kOn, kOff, kSkipNext, kSkip };

// The protocol state of one client connection. It has no current slot and no import mode.
struct Session {
  ClientId id;
  RespVersion resp_version = RespVersion::kResp2;
  ReplyMode reply_mode = ReplyMode::kOn;
  PermissionSet permissions = {};
  bool allows_replica_reads = false;  // READONLY.
  bool accepts_shedding = false;      // CLIENT CAPA overload.
  bool is_closing = false;            // Close once the replies so far are sent.
  bool is_link = false;               // Its input is a proxy's frames.
  bool is_multiplexed = false;        // Closing passes it to the LinkMultiplexer.
  bool is_proxied = false;            // It is a circuit of a link.
  bool has_unordered_script = false;  // See kUnorderedScriptValue.
  ReadPosition min_read_position;     // A replica that is behind it first catches up.
  std::shared_ptr<const ProxyView> proxy_view;
  // Plus the end offset of a write in the input, it is the ID of its logged reply. Zero if none is.
  uint64_t write_id_base = 0;
  const CommandSpec* last_command = nullptr;
  std::unique_ptr<Subscriber> subscriber;    // Null without subscriptions.
  std::shared_ptr<TrackedClient> tracking;   // Null unless tracking is on.
  uint32_t unconfirmed_request_count = 0;    // Of subscriptions. See FeedConsumer.
  uint32_t forwarded_publication_count = 0;  // See PublishForwarder.
  MonotonicTime connect_time;
  MonotonicTime last_request_time;
  UnixTime reported_time;  // The last shard time that TIME has returned.
  TransactionQueue transaction;
  std::optional<ReplicationWait> replication_wait;
  std::unique_ptr<BlockedRequest> blocked;  // Null unless a blocking command has had to wait.
  std::unique_ptr<LockWait> lock_wait;      // Null unless the next request has met a lock.
  std::shared_ptr<BackupCopier> backup;
  std::shared_ptr<CatalogChange> catalog_change;  // For which the next request waits.
  std::shared_ptr<TrackingChannel> tracking_channel;
  SlotSet refused_slots;  // Of a proxied request. The proxy learns their owners.

  ClientPresence presence;
  std::string remote_address;
  std::string user_name;
  bool has_subscribed = false;  // At any time.
  bool is_feed = false;         // It has sent PUBSUB FEED.
  size_t credential_index = 0;  // In the settings.
  std::string name;
  std::string library_name;
  std::string library_version;

  bool is_authenticated() const { return permissions.contains(Permission::kConnect); }
  // Meanwhile, a node neither sends to the client nor reads from it.
  bool is_output_held() const {
    return unconfirmed_request_count + forwarded_publication_count > 0;
  }
  // Messages and replies look alike in RESP2, so a subscriber may run only a few commands.
  bool is_in_subscribed_mode() const {
    return subscriber != nullptr && resp_version == RespVersion::kResp2;
  }
  // Must follow each request once. Returns whether the reply to `command`, which may be null, is
  // discarded. The confirmations of subscriptions are pushes, which always arrive.
  bool advance_reply_mode(const CommandSpec* command, bool is_error) {
    if (reply_mode == ReplyMode::kOn) [[likely]] {
      return false;
    }
    if (reply_mode != ReplyMode::kOff) {
      reply_mode = reply_mode == ReplyMode::kSkipNext ? ReplyMode::kSkip : ReplyMode::kOn;
    }
    return is_error || command == nullptr || !command->name.ends_with("subscribe");
  }
  bool is_permitted(const CommandSpec& command) const {
    return permissions.contains(command.permission);
  }
  std::string describe_denial(const CommandSpec& command) const {
    return format_text("User {} has no permissions to run the '{}' command", user_name,
                       command.name);
  }
  // Sets the user of a new connection, which is an admin on a node without `credentials`.
  void reset_user(std::span<const UserCredential> credentials) {
    user_name = kDefaultUserName;
    permissions = credentials.empty() ? get_admin_role().permissions : PermissionSet{};
  }
};

}  // namespace slotkv
