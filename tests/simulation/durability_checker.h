#pragma once

#include <deque>
#include <map>

#include "wal/stored_state.h"

namespace slotkv::simulation {

// Checks that a node loads all that its disk has acknowledged, and is not reported as damaged,
// unless a fault has destroyed data. Its shard would repair such a loss, and so hide it from the
// checks of the history.
class DurabilityChecker final : public StoredStateLoader {
 public:
  // The next successful load is checked only if it claims DiskTrust::kVerified.
  void expect_data_loss() { may_lose_data_ = true; }

  void record_request(const DiskRequest& request);
  void record_completion(const DiskCompletion& completion);

  // Makes this object forward a load to `loader`.
  void attach_loader(StoredStateLoader& loader);
  // Call it after a successful load. What was loaded then counts as acknowledged.
  Status check_load();
  DiskTrust get_loaded_trust() const { return loaded_trust_; }

  void begin_loading(ShardId shard_id) override { loader_->begin_loading(shard_id); }
  Status load_checkpoint_chunk(std::string_view chunk) override {
    return loader_->load_checkpoint_chunk(chunk);
  }
  Status load_checkpoint_metadata(const CheckpointMetadata& metadata) override;
  Status load_entry(LogEntry entry) override;
  void finish_loading(const HardState& hard_state, DiskTrust trust) override;

 private:
  using Checksums = std::map<LogIndex, uint32_t>;

  struct Contents {
    LogIndex checkpoint_index;
    Checksums entries;
    HardState hard_state;
    bool is_damaged = false;
    bool is_verified = false;
  };

  struct PendingWrite {
    std::optional<HardState> hard_state;
    Checksums entries;
    std::optional<LogIndex> checkpoint_index;  // Of an activation.
    bool discards_log = false;
  };

  void release_replaced_entries(const PendingWrite& write);
  Status compare_contents() const;

  Contents acknowledged_;
  std::deque<PendingWrite> pending_writes_;  // The requests of the log lane.
  // Of the last FinishCheckpoint. A node activates no other checkpoint.
  LogIndex finished_checkpoint_index_;
  bool may_lose_data_ = false;
  StoredStateLoader* loader_ = nullptr;
  Contents loaded_;
  DiskTrust loaded_trust_ = DiskTrust::kEmpty;
};

}  // namespace slotkv::simulation
