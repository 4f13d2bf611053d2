#include "simulation/durability_checker.h"

namespace slotkv::simulation {

void DurabilityChecker::record_request(const DiskRequest& request) {
  if (const auto* finish = std::get_if<FinishCheckpoint>(&request)) {
    finished_checkpoint_index_ = finish->metadata.position.index;
  } else if (const auto* activation = std::get_if<ActivateCheckpoint>(&request)) {
    pending_writes_.push_back(
        {.checkpoint_index = finished_checkpoint_index_, .discards_log = activation->discards_log});
  } else if (const auto* write = std::get_if<WriteLog>(&request)) {
    PendingWrite& pending = pending_writes_.emplace_back(PendingWrite{write->hard_state});
    for (const LogEntry& entry : write->entries) {
      pending.entries[entry.get_position().index] = entry.get_checksum();
    }
  }
}

void DurabilityChecker::record_completion(const DiskCompletion& completion) {
  if (completion.lane != DiskLane::kLog) {
    return;
  }
  PendingWrite& write = pending_writes_.front();
  release_replaced_entries(write);
  if (write.hard_state && (completion.status || completion.is_hard_state_stored)) {
    acknowledged_.hard_state = *write.hard_state;
    acknowledged_.is_damaged = false;
  }
  if (completion.status) {
    Checksums& entries = acknowledged_.entries;
    entries.merge(write.entries);
    if (write.checkpoint_index) {
      acknowledged_.checkpoint_index = *write.checkpoint_index;
      entries.erase(entries.begin(), entries.upper_bound(*write.checkpoint_index));
    }
  }
  pending_writes_.pop_front();
}

// A write may take effect although it fails or never completes.
void DurabilityChecker::release_replaced_entries(const PendingWrite& write) {
  Checksums& entries = acknowledged_.entries;
  if (write.discards_log) {
    entries.clear();
  } else if (!write.entries.empty()) {
    entries.erase(entries.lower_bound(write.entries.begin()->first), entries.end());
  }
}

void DurabilityChecker::attach_loader(StoredStateLoader& loader) {
  for (const PendingWrite& write : std::exchange(pending_writes_, {})) {
    release_replaced_entries(write);
  }
  loader_ = &loader;
  loaded_ = {};
}

Status DurabilityChecker::check_load() {
  const bool may_differ = std::exchange(may_lose_data_, false) && !loaded_.is_verified;
  Status status = may_differ ? Status() : compare_contents();
  acknowledged_ = std::move(loaded_);
  return status;
}

Status DurabilityChecker::compare_contents() const {
  if (loaded_.is_damaged && !acknowledged_.is_damaged) {
    return make_error("its disk counts as damaged");
  }
  if (loaded_.checkpoint_index < acknowledged_.checkpoint_index) {
    return make_error("it has checkpoint_index={}, expected at least {}",
                      loaded_.checkpoint_index.value, acknowledged_.checkpoint_index.value);
  }
  for (const auto& [index, checksum] : acknowledged_.entries) {
    const auto entry = loaded_.entries.find(index);
    if (index > loaded_.checkpoint_index &&
        (entry == loaded_.entries.end() || entry->second != checksum)) {
      return make_error("its entry with index={} is {}", index.value,
                        entry == loaded_.entries.end() ? "missing" : "different");
    }
  }
  const HardState& actual = loaded_.hard_state;
  const HardState& expected = acknowledged_.hard_state;
  if (actual.term < expected.term ||
      (actual.term == expected.term && expected.voted_for && !actual.voted_for)) {
    return make_error("it has term={} without the acknowledged state of term={}", actual.term.value,
                      expected.term.value);
  }
  return {};
}

Status DurabilityChecker::load_checkpoint_metadata(const CheckpointMetadata& metadata) {
  loaded_.checkpoint_index = metadata.position.index;
  return loader_->load_checkpoint_metadata(metadata);
}

Status DurabilityChecker::load_entry(LogEntry entry) {
  loaded_.entries[entry.get_position().index] = entry.get_checksum();
  return loader_->load_entry(std::move(entry));
}

void DurabilityChecker::finish_loading(const HardState& hard_state, DiskTrust trust) {
  loaded_.hard_state = hard_state;
  loaded_trust_ = trust;
  loaded_.is_damaged = trust == DiskTrust::kDamaged;
  loaded_.is_verified = trust == DiskTrust::kVerified;
  loader_->finish_loading(hard_state, trust);
}

}  // namespace slotkv::simulation
