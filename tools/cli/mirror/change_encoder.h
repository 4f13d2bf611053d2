#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "cli/mirror/cluster_feed.h"
#include "cli/mirror/key_census.h"
#include "cli/mirror/target_identity.h"
#include "storage/key_reader.h"

namespace slotkv::cli {

// Tracks the keys of a target, and returns the commands that bring it to a position. Argument 1 of
// each command is its key. The commands of a key replace its whole value and its absolute deadline,
// so they can be repeated from any intermediate state.
class ChangeEncoder {
 public:
  // `target_keys` are all keys of the target. Their values are unknown.
  ChangeEncoder(const std::vector<std::string>& target_keys, const TargetIdentity& identity);

  const TargetLimits& get_limits() const { return limits_; }
  // `failed_commands` is the part of the previous result that the target may lack. The new result
  // replaces it, and the encoder assumes that the target applies that.
  Result<std::vector<client::Command>> encode_changes(
      const FeedPosition& position, const std::vector<client::Command>& failed_commands);
  // Follows each encode_changes. Both return nothing for a slotkv target. See CensusTracker.
  std::optional<KeyCensus> take_census();
  std::optional<std::vector<CensusBucket>> take_census_base();
  // Makes the next result repeat the keys with deadlines in its changed slots.
  void repeat_expiring_keys() { repeats_expiring_keys_ = true; }
  bool has_encoded_deadline() const { return has_encoded_deadline_; }
  // Returns the keys whose present values exceed the limits. The target may have earlier values.
  std::vector<RefusedKey> list_refused_keys() const;

 private:
  // The work on one keyspace, which only one thread may read.
  struct ShardTask {
    std::vector<Slot> slots;
    std::vector<const std::string*> keys;  // Outside `slots`.
    std::vector<client::Command> commands;
    std::vector<KeyChange> changes;
    Status status;
  };

  Status encode_shard(const Keyspace& owner, UnixTime time, ShardTask& task);
  // Both append to `task`. A null `entry` is an absent key.
  void encode_key(KeyReader& reader, const std::string& key, const Entry* entry, ShardTask& task);
  void record_change(const std::string& key, const Entry* entry, bool is_old_value_known,
                     ShardTask& task);
  void set_refusal(const std::string& key, const Status& status);

  const TargetLimits limits_;
  std::optional<CensusTracker> census_;
  std::vector<KeyChange> changes_;  // Of the last position.
  std::atomic<bool> has_encoded_deadline_ = false;
  bool repeats_expiring_keys_ = false;
  std::mutex refusal_mutex_;
  std::map<std::string, std::string> refusal_causes_;  // By key. None of them has a digest.
  // For each slot, the digests of the commands by key.
  std::vector<boost::unordered_flat_map<std::string, std::optional<uint64_t>>> digests_{kSlotCount};
};

}  // namespace slotkv::cli
