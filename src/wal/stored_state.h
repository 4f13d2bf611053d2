#pragma once

#include <cstdint>
#include <string_view>

#include "wal/disk_request.h"

namespace slotkv {

// What the marker says about the data directory at startup.
enum class DiskTrust : uint8_t {
  kEmpty,       // No identity is stored: a new node, or a lost disk.
  kVerified,    // The disk is at or beyond the marker: only the process died.
  kUnverified,  // There is no marker, as after a reboot. The disk may be an old copy.
  kDamaged,     // The disk is behind its marker or belongs to another run, or was corrupt.
};

// Receives the contents of a data directory at startup, in the order of these declarations.
class StoredStateLoader {
 public:
  virtual ~StoredStateLoader() = default;

  // `shard_id` is the shard to which the data belongs, or zero.
  virtual void begin_loading(ShardId /*shard_id*/) {}
  virtual Status load_checkpoint_chunk(std::string_view chunk) = 0;
  // Called once, if there is a checkpoint.
  virtual Status load_checkpoint_metadata(const CheckpointMetadata& metadata) = 0;
  // Called for each entry after the checkpoint, in index order. Replaced entries are left out.
  virtual Status load_entry(LogEntry entry) = 0;
  // Always called last. Everything that was loaded is durable.
  virtual void finish_loading(const HardState& hard_state, DiskTrust trust) = 0;
};

}  // namespace slotkv
