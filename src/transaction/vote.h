#pragma once

#include <optional>
#include <vector>

#include "storage/key_event.h"
#include "storage/key_reader.h"
#include "storage/transaction_records.h"

namespace slotkv {

struct ExportedValue {
  std::string_view name;
  bool is_writable = false;
  std::string_view effects;  // See Keyspace::export_key.
  static constexpr size_t kVersion4FieldCount = 3;
  uint32_t receiver_count = 0;  // Of the shard channel `name`.

  bool is_valid() const { return name.size() <= kMaxKeyBytes; }
};

// What the decider must obey in place of a participant.
struct OwnerRules {
  // The errors with which the participant's admission would refuse any change of a key, and one by
  // a command with the flag grows_memory. Empty if it would admit that.
  std::string_view write_refusal;
  std::string_view growth_refusal;
  uint64_t max_outcome_bytes = 0;
  bool needs_low_disk = false;   // No allowance would have raised `max_outcome_bytes`.
  bool has_free_memory = false;  // A larger allowance would have raised Vote::max_growth_bytes.
  KeyEventFlags event_classes = 0;
  std::vector<std::string_view> missed_keys;  // Their keymiss events are due at the commit.
  UnixTime time;                              // The base of the part's relative deadlines.
  Milliseconds max_time_spread{};             // See PartHeader.
  bool orders_messages = false;               // Its shard has kMessageOrderFeature.
  bool has_messages = false;                  // Its prepare holds shard messages.

  bool is_valid() const {
    const auto is_error_line = [](std::string_view text) {
      return text.find_first_of("\r\n") == std::string_view::npos;
    };
    return is_error_line(write_refusal) && is_error_line(growth_refusal) && time >= UnixTime{} &&
           std::ranges::all_of(missed_keys,
                               [](std::string_view name) { return name.size() <= kMaxKeyBytes; });
  }
};

// What a participant tells the decider, through the proxy. The first five fields repeat the
// PrepareRecord.
struct Vote {
  TransactionId id;
  ShardId decider_id;  // Zero for a kRead, which holds no lock.
  RecoveryEpoch decider_epoch;
  RecoveryEpoch participant_epoch;
  OutcomeSequence base;
  ShardId participant_id;
  OutcomeSequence acknowledged_sequence;  // See TransactionTable::Peer.
  ExpiryDependency dependency;
  std::vector<ExportedValue> exports;
  bool is_read_only = false;  // The prepare has no effects, and its outcome can have none.
  // The participant's free memory for the exported keys. With `rules`, the prepare has reserved it.
  uint64_t max_growth_bytes = 0;
  static constexpr size_t kVersion4FieldCount = 11;
  std::optional<OwnerRules> rules;  // See PartHeader::uses_owner_rules.
};

}  // namespace slotkv
