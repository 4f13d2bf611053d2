#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cli/mirror/cluster_feed.h"
#include "storage/key_reader.h"

namespace slotkv::cli {

// Tracks the keys of a target, and returns the commands that bring it to a position. Argument 1 of
// each command is its key. The commands of a key replace its whole value and its absolute deadline,
// so they can be repeated from any intermediate state.
class ChangeEncoder {
 public:
  // `target_keys` are all keys of the target. Their values are unknown. With
  // `is_slotkv_target`, its RESTORE accepts slotkv's payload of a hash with field deadlines, and
  // limits the size of its effects.
  ChangeEncoder(const std::vector<std::string>& target_keys, bool is_slotkv_target);

  // The encoder then assumes that the target has applied the result.
  Result<std::vector<client::Command>> encode_changes(const FeedPosition& position);

 private:
  // The work on one keyspace, which only one thread may read.
  struct ShardTask {
    std::vector<Slot> slots;
    std::vector<const std::string*> keys;  // Outside `slots`.
    std::vector<client::Command> commands;
    Status status;
  };

  Status encode_shard(const Keyspace& owner, UnixTime time, ShardTask& task);
  // Appends to `output`. A null `entry` is an absent key.
  Status encode_key(KeyReader& reader, const std::string& key, const Entry* entry,
                    std::vector<client::Command>& output);

  const bool is_slotkv_target_;
  // For each slot, the digests of the commands by key.
  std::vector<boost::unordered_flat_map<std::string, std::optional<uint64_t>>> digests_{kSlotCount};
};

}  // namespace slotkv::cli
