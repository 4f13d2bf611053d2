#pragma once

// The decider's rules. Its log entry with the outcomes is the commit point of a transaction.

#include <map>
#include <optional>
#include <span>

#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "transaction/vote.h"

namespace slotkv {

// Returns why `vote` can no longer lead to a commit at `now`, or an empty view if it can.
std::string_view find_vote_defect(const Vote& vote, const Keyspace& keyspace,
                                  const ClusterMap& cluster_map, RecoveryEpoch epoch, UnixTime now);

// Returns the time between the parts with relative deadlines if it exceeds their max_time_spread.
// The decider runs at `now`, with `own_max_spread`.
std::optional<Milliseconds> find_excessive_time_spread(std::span<const Vote> votes, UnixTime now,
                                                       Milliseconds own_max_spread);

// Numbers `outcome` and appends it to the participant's outbox.
void append_outcome(Keyspace& keyspace, RecoveryEpoch epoch, ShardId participant_id,
                    Outcome outcome);
// Deletes the outcomes through `acknowledged_sequence`.
void trim_outbox(Keyspace& keyspace, ShardId participant_id, OutcomeSequence acknowledged_sequence);

// Holds copies of the keys that `votes` export in the keyspace, so that any command can run on
// them. No log entry ever contains those copies.
class BorrowedKeys {
 public:
  BorrowedKeys(Keyspace& keyspace, std::span<const Vote> votes)
      : keyspace_(keyspace),
        votes_(votes),
        start_(keyspace.get_savepoint()),
        own_event_classes_(keyspace.get_event_classes()) {}
  BorrowedKeys(const BorrowedKeys&) = delete;
  BorrowedKeys& operator=(const BorrowedKeys&) = delete;
  // Unless return_keys was called, rolls back every change since a load_keys that found a key.
  ~BorrowedKeys() { roll_back(); }

  // Returns false if a slot belongs to this shard, a value is malformed, or a value that an earlier
  // holder of its shared lock has written has expired by `now`.
  bool load_keys(UnixTime now);
  bool is_empty() const { return keys_.empty(); }
  const ExportedValue* find_key(std::string_view name) const;
  // Returns the vote that has exported the key `name`, or null.
  const Vote* find_owner(std::string_view name) const;
  // Whether the owner of a key emits events of one of `classes`.
  bool has_owner_events(KeyEventFlags classes) const {
    return (owner_event_classes_ & classes) != 0;
  }
  // Returns the error with which an owner refuses the `effects` of one command, or an empty view.
  std::string_view find_write_refusal(std::string_view effects, bool grows_memory) const;
  // Returns the memory that the keys of each vote need at their owner, beyond `exempt_bytes`.
  std::vector<uint64_t> measure_growth(uint64_t exempt_bytes) const;
  // Keeps only the changes of this shard's keys, and adds the others, with their events and
  // shard messages, to `outcomes`, which parallel the votes. Returns false, and keeps none, if an
  // outcome would exceed `max_outcome_bytes`.
  bool return_keys(size_t max_outcome_bytes, std::span<Outcome> outcomes);
  // For each vote index, the channel of a shard message that return_keys has added to its outcome.
  const std::map<size_t, std::string_view>& get_returned_channels() const {
    return returned_channels_;
  }

 private:
  struct BorrowedKey {
    const ExportedValue* value;
    SlotKey key;
    size_t vote_index;
    bool is_written = false;
  };

  // Returns the memory of the borrowed keys of each vote.
  std::vector<uint64_t> measure_keys() const;
  // `key` is null for a key of this shard.
  bool is_event_selected(const Effect& event, const BorrowedKey* key) const;
  void roll_back();

  Keyspace& keyspace_;
  std::span<const Vote> votes_;
  std::map<size_t, std::string_view> returned_channels_;
  Savepoint start_;
  KeyEventFlags own_event_classes_;
  KeyEventFlags owner_event_classes_ = 0;  // The union for all votes with exports.
  bool has_write_refusal_ = false;
  size_t loaded_effect_bytes_ = 0;          // The size of the open batch after load_keys.
  std::vector<BorrowedKey> keys_;           // Sorted by name.
  std::vector<uint64_t> loaded_key_bytes_;  // The result of measure_keys after load_keys.
};

}  // namespace slotkv
