#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "storage/effects/effect.h"
#include "storage/slot_key.h"
#include "util/auto_unlink_list.h"
#include "util/byte_charge.h"
#include "wal/log_entry.h"

namespace slotkv {

class TrackedClient;
class TrackingTable;
struct TrackedKey;

// The point before the effect at `offset` of the log entry at `index`.
struct EffectPosition {
  LogIndex index;
  size_t offset = 0;

  friend auto operator<=>(const EffectPosition&, const EffectPosition&) = default;
};

// A client may have cached what it has read of a key between two positions.
struct TrackedRead : AutoUnlinkHook {
  TrackedRead(TrackedClient& reader, EffectPosition position)
      : client(reader), first_position(position), last_position(position) {}

  TrackedClient& client;
  EffectPosition first_position;
  EffectPosition last_position;
};

struct TrackingOptions {
  bool is_broadcast = false;
  bool is_opt_in = false;
  bool is_opt_out = false;
  bool skips_own_writes = false;  // NOLOOP.
  ClientId redirect_id;
};

// The invalidations that a client has yet to be sent.
struct Invalidations {
  bool is_empty() const { return !covers_all_keys && keys.empty(); }

  bool covers_all_keys = false;
  std::vector<std::string> keys;
};

// A connection with CLIENT TRACKING ON or, on a node, such a client of a proxy. Destruction removes
// its reads and prefixes.
class TrackedClient {
 public:
  TrackedClient(TrackingTable& table, ClientId connection);
  TrackedClient(const TrackedClient&) = delete;
  TrackedClient& operator=(const TrackedClient&) = delete;
  ~TrackedClient();

  // Unique in its table, and never reused.
  uint64_t get_id() const { return id_; }
  bool tracks_next_request() const {
    return options.is_opt_in ? has_caching_flag : !(options.is_opt_out && has_caching_flag);
  }
  // Follows each request outside a transaction. As in Valkey, CLIENT keeps the caching flag.
  void finish_command(std::string_view name) { has_caching_flag &= name.starts_with("client|"); }
  const std::set<std::string, std::less<>>& get_prefixes() const { return prefixes_; }
  // No two prefixes of a client overlap, so each of these has one result at most.
  const std::string* find_prefix_of(std::string_view key) const;
  const std::string* find_overlapping_prefix(std::string_view prefix) const;
  void add_prefix(std::string_view prefix);

  void invalidate_key(std::string_view key);
  void invalidate_all_keys();
  Invalidations take_invalidations();
  // The caller may remove those that it sends itself.
  Invalidations& get_pending_invalidations();

  TrackingOptions options;
  ClientId connection_id;   // That of a proxy's client is its TrackingChannel, or zero after that.
  uint64_t relayed_id = 0;  // Its ID in the proxy's table, if it is a proxy's client.
  bool has_caching_flag = false;  // From CLIENT CACHING until the next request has run.
  bool has_broken_redirect = false;
  // On a primary, since the connection last had no held reply.
  bool has_written = false;
  bool has_request_behind_write = false;

 private:
  friend class TrackingTable;

  void schedule_delivery();

  TrackingTable& table_;
  uint64_t id_;
  std::set<std::string, std::less<>> prefixes_;
  std::unordered_map<TrackedKey*, TrackedRead> reads_;
  Invalidations invalidations_;
  ByteCharge invalidation_charge_;
};

struct TrackedKey {
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using DeadlineMap = std::multimap<UnixTime, TrackedKey*>;

  std::string name;
  AutoUnlinkList<TrackedRead> reads;
  std::optional<DeadlineMap::iterator> deadline;
  Hook slot_hook;
  Hook recency_hook;
};

// A proxy's circuit on which a node sends the invalidations of that proxy's clients.
struct TrackingChannel {
  TrackingChannel(TrackingTable& owner, uint64_t channel_id, ClientId connection);
  TrackingChannel(const TrackingChannel&) = delete;
  TrackingChannel& operator=(const TrackingChannel&) = delete;
  ~TrackingChannel();

  // Creates the client at its first use.
  const std::shared_ptr<TrackedClient>& get_client(uint64_t relayed_id);
  void remove_client(uint64_t relayed_id);

  TrackingTable& table;
  uint64_t id;
  ClientId connection_id;
  std::map<uint64_t, std::shared_ptr<TrackedClient>> clients;  // A running request shares one.
};

// A client of a proxy whose output waits until the shards have its prefixes.
struct UnconfirmedBroadcast {
  ClientId connection_id;
  uint64_t client_id = 0;
  MonotonicTime start_time;
};

// What the clients of a process may have cached. Performs no I/O, and must outlive its clients.
//
// Its invariant: while a client tracks, a read leaves the table only together with an invalidation
// that covers it. The owner passes it every committed entry, or calls invalidate_all_clients.
class TrackingTable {
 public:
  static size_t compute_prefix_bytes(std::string_view prefix) { return 256 + 2 * prefix.size(); }

  explicit TrackingTable(uint64_t hash_seed) : keys_(0, NameHash{KeyHasher(hash_seed)}) {}

  // `client` has read `key` after the effects before `position`. The result may change by itself at
  // `deadline`.
  void record_read(TrackedClient& client, const SlotKey& key, EffectPosition position,
                   UnixTime deadline);
  // The effects from `start` to `end_offset` are those of `client`, which has NOLOOP.
  void record_own_effects(const TrackedClient& client, EffectPosition start, size_t end_offset);
  // Has no effect unless a client has read `key`.
  void lower_deadline(std::string_view key, UnixTime deadline);

  void handle_committed_entry(const LogEntry& entry) {
    if (!clients_.empty()) [[unlikely]] {
      invalidate_changes(entry);
    }
  }
  // Follows a rollback, and any time in which the table may have missed a change.
  void invalidate_all_clients();
  void invalidate_expired_keys(UnixTime now);
  // Invalidates the least recently read keys. A `max_key_count` of zero is no limit.
  void enforce_limits(size_t max_key_count, size_t max_bytes);
  // Returns the IDs of the clients that have got invalidations since the last call.
  std::vector<uint64_t> take_pending_ids() { return std::exchange(pending_ids_, {}); }
  bool has_pending_clients() const { return !pending_ids_.empty(); }

  const std::map<uint64_t, TrackedClient*>& get_clients() const { return clients_; }
  TrackedClient* find_client(uint64_t id) const;
  TrackingChannel* find_channel(uint64_t id) const;
  std::deque<UnconfirmedBroadcast>& get_unconfirmed_broadcasts() { return unconfirmed_broadcasts_; }
  UnixTime get_next_deadline() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }
  size_t count_keys() const { return keys_.size(); }
  size_t count_reads() const { return read_count_; }
  size_t count_prefixes() const { return prefixes_.size(); }
  uint64_t count_removed_clients() const { return last_client_id_ - clients_.size(); }
  size_t get_prefix_bytes() const { return prefix_bytes_; }
  size_t get_memory_bytes() const;

 private:
  friend class TrackedClient;
  friend struct TrackingChannel;

  struct NameHash {
    using is_avalanching = void;

    KeyHasher hasher{0};
    size_t operator()(std::string_view name) const { return hasher.hash_bytes(name); }
  };
  template <TrackedKey::Hook TrackedKey::* kHook>
  using KeyList =
      boost::intrusive::list<TrackedKey,
                             boost::intrusive::member_hook<TrackedKey, TrackedKey::Hook, kHook>,
                             boost::intrusive::constant_time_size<false>>;
  struct OwnEffects {
    EffectPosition start;
    EffectPosition end;
    uint64_t client_id = 0;
  };

  // The clients of one prefix.
  struct PrefixAudience {
    std::set<uint64_t> client_ids;
    // Omits clients with a pending invalidation of all keys. Valid while `version` is current.
    std::vector<TrackedClient*> receivers;
    uint64_t version = 0;
  };

  void invalidate_audience(PrefixAudience& audience, std::string_view name, uint64_t writer_id);
  void invalidate_changes(const LogEntry& entry);
  // Returns the ID of the client with NOLOOP whose effect is at `position`, or zero.
  uint64_t find_writer_id(EffectPosition position);
  void handle_key_change(std::string_view name, EffectPosition position);
  void handle_structural_change(const Effect& effect);
  void invalidate_key(TrackedKey& key);
  void lower_deadline(TrackedKey& key, UnixTime deadline);
  void remove_reads(TrackedClient& client);
  void erase_key_if_unread(TrackedKey& key);

  std::map<uint64_t, TrackedClient*> clients_;
  uint64_t last_client_id_ = 0;
  std::vector<uint64_t> pending_ids_;
  std::map<uint64_t, TrackingChannel*> channels_;
  std::deque<UnconfirmedBroadcast> unconfirmed_broadcasts_;

  KeyList<&TrackedKey::recency_hook> keys_by_recency_;
  std::vector<KeyList<&TrackedKey::slot_hook>> keys_by_slot_;  // Empty until first used.
  TrackedKey::DeadlineMap deadlines_;
  boost::unordered_flat_map<std::string_view, std::unique_ptr<TrackedKey>, NameHash> keys_;
  size_t read_count_ = 0;
  size_t name_bytes_ = 0;

  size_t pending_bytes_ = 0;  // Of the invalidations of all clients.
  std::map<std::string, PrefixAudience, std::less<>> prefixes_;
  uint64_t audience_version_ = 1;  // Rises when a client may join or leave the receivers.
  std::map<size_t, size_t> prefix_size_counts_;
  size_t prefix_bytes_ = 0;
  std::deque<OwnEffects> own_effects_;  // Of uncommitted entries, in log order.
};

}  // namespace slotkv
