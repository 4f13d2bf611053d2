#pragma once

#include <variant>

#include "commands/scripts/script_catalog.h"
#include "topology/cluster_map.h"
#include "topology/message_dependency.h"

namespace slotkv {

// The state of the sequencer against which a change was validated.
struct CatalogPrecondition {
  uint64_t sequenced_digest = 0;
  uint64_t shard_set_digest = 0;
  bool is_retransmission = false;
};

// GossipMessage::CatalogPayload holds an encoded Body. All but Confirmation, SettingsUpdate and
// RelayedMessage go to primaries.
struct CatalogMessage {
  // Without entries, it only asks for the catalog's position.
  struct StoreRequest {
    uint64_t round_id = 0;
    std::vector<CatalogEntry> entries;
    static constexpr size_t kVersion4FieldCount = 2;
    std::optional<CatalogPrecondition> precondition;
  };
  // Sent once the entries are committed, and a quorum has recognized the primary.
  struct Confirmation {
    uint64_t round_id = 0;
    ShardId shard_id;
    uint64_t max_sequence = 0;
    uint64_t digest = 0;
    uint64_t shard_set_digest = 0;  // Of the shards that the sender would wait for.
    bool is_supported = true;       // By the sender's format version.
    static constexpr size_t kVersion4FieldCount = 6;
    std::optional<uint64_t> sequenced_digest;  // Absent without kCatalogSequencerFeature.
    bool has_failed_precondition = false;      // The entries were not stored, and never will be.
  };
  // The recipient answers with a PullRequest if its digest differs.
  struct Announcement {
    uint64_t digest = 0;
  };
  struct PullRequest {
    ShardId shard_id;
    std::vector<CatalogEntry> known_entries;  // Only their keys and versions.
  };
  struct PullReply {
    ShardId shard_id;
    std::vector<CatalogEntry> entries;
    bool is_complete = false;  // The sender has no kIncompleteCatalogRecordName.
    static constexpr size_t kVersion4FieldCount = 3;
    // The sender, its own witness, and so on. Empty unless all of the sender's members name shards.
    // See kWitnessRecordName.
    MessageDependencies witnesses;
  };
  // For a spare, which has no log.
  struct SettingsUpdate {
    std::vector<CatalogEntry> entries;
  };
  // An encoded Body that a replica forwards, to bypass a broken link between two primaries.
  // Release 0.4.0 ignores it.
  struct RelayedMessage {
    Endpoint origin;
    Endpoint destination;
    std::string bytes;
  };
  using Body = std::variant<StoreRequest, Confirmation, Announcement, PullRequest, PullReply,
                            SettingsUpdate, RelayedMessage>;
};

}  // namespace slotkv
