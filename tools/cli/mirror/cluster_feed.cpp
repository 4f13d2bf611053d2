#include "cli/mirror/cluster_feed.h"

#include "cli/backup/archive_index.h"
#include "cli/console.h"
#include "cli/random_id.h"
#include "commands/cluster/cluster_settings.h"
#include "storage/transaction_table.h"
#include "transfer/import_fingerprints.h"
#include "transfer/slot_imports.h"
#include "util/mirror_names.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxConcurrentCopyCount = 8;
// A forced recovery can lose what a batch depends on. A new copy of its shard passes that batch.
constexpr Milliseconds kMaxBlockedBatchAge = 5s;
// Beyond this, the slots of the changed keys replace their names.
constexpr size_t kMaxChangedKeyBytes = 32 * kMiB;
constexpr size_t kChangedKeyOverheadBytes = 64;

// Returns zero unless the settings refuse all writers.
uint64_t find_fence_sequence(const ScriptCatalog& catalog) {
  const ScriptCatalog::Item* fence = catalog.find_item(kSettingKeyPrefix, "read-only");
  const ScriptCatalog::Item* owner = catalog.find_item(kSettingKeyPrefix, kMirrorOwnerSetting);
  const bool is_standby = owner != nullptr && !get_setting_value(owner->entry).value_or("").empty();
  return fence != nullptr && get_setting_value(fence->entry) == "yes" && !is_standby
             ? fence->entry.version.sequence
             : 0;
}

std::string encode_import_records(const ControlStates& states, const ClusterCut& cut) {
  SlotRecords records;
  std::set<std::string> encoded_pages;  // Each owner of a job's slots has its page.
  for (const auto& [shard_id, shard_cut] : cut) {
    const Keyspace& state = *states.at(shard_id);
    SlotImports imports = read_slot_imports(state, shard_cut.slots);
    std::ranges::move(imports.runs, std::back_inserter(records.imports.runs));
    records.imports.imported_slots.insert_set(imports.imported_slots);
    for (ImportFingerprintPage& page : read_import_fingerprints(state, shard_cut.slots)) {
      if (encoded_pages.insert(encode_value(page)).second) {
        records.fingerprint_pages.push_back(std::move(page));
      }
    }
  }
  std::ranges::stable_sort(records.fingerprint_pages, {},
                           [](const auto& page) -> const auto& { return page.slots.ranges; });
  return encode_value(records);
}

bool has_prepared_write(const Keyspace& state) {
  return std::ranges::any_of(state.get_transactions().get_prepares(),
                             [](const auto& prepare) { return !prepare.record.effects.empty(); });
}

}  // namespace

ClusterFeed::ClusterFeed(ClusterClient& cluster)
    : connection_options_(cluster.get_connections().get_options()),
      hash_seed_(draw_random_id()),
      poller_(cluster) {
  connection_options_.reply_timeout = 10s;
  position_.owners.resize(kSlotCount);
}

std::optional<Duration> ClusterFeed::estimate_clock_offset() const {
  std::optional<Duration> offset;
  for (const auto& [shard_id, shard] : shards_) {
    offset = std::max(offset, shard.clock_offset);
  }
  return offset;
}

void ClusterFeed::advance_shards() {
  update_streams();
  if (states_.empty()) {
    return;
  }
  watermark_ = UnixTime::max();
  for (const auto& [shard_id, state] : states_) {
    watermark_ = std::min(watermark_, shards_.at(shard_id).end_time);
  }
  min_watermark_ = std::max(min_watermark_, watermark_);
  const MonotonicTime instant = find_common_instant();
  for (auto& [shard_id, timeline] : timelines_) {
    for (auto& batches = shards_.at(shard_id).later_batches;
         !batches.empty() && batches.front().time <= watermark_ &&
         batches.front().commit_time < instant;
         batches.pop_front()) {
      timeline.batches.push_back(std::move(batches.front()));
    }
    for (const StreamBatch& batch : timeline.batches) {
      record_changes(shard_id, batch.control_effects);
    }
  }
  const Status status = advance_timelines(timelines_, states_);
  for (const auto& [shard_id, shard] : shards_) {
    if (!states_.contains(shard_id)) {
      continue;
    }
    if (const auto& batches = timelines_.at(shard_id).batches; !status) {
      drop_stream(shard_id, status.get_error().message);
    } else if (!batches.empty() && batches.front().time + kMaxBlockedBatchAge < watermark_) {
      drop_stream(shard_id, "a write depends on one that another shard lacks");
    } else {
      states_.at(shard_id)->run_maintenance(/*max_steps=*/10'000);
    }
  }
}

MonotonicTime ClusterFeed::find_common_instant() const {
  MonotonicTime instant = MonotonicTime::max();
  for (const auto& [shard_id, state] : states_) {
    const Shard& shard = shards_.at(shard_id);
    const auto batch =
        std::ranges::upper_bound(shard.later_batches, watermark_, {}, &StreamBatch::time);
    const std::optional<MonotonicTime> commit_time =
        batch == shard.later_batches.end() ? shard.end_commit_time : batch->commit_time;
    instant = std::min(instant, commit_time.value_or(instant));
  }
  return instant;
}

void ClusterFeed::update_streams() {
  map_ = poller_.get_map();
  std::erase_if(stopping_feeds_, [](const auto& feed) { return feed->has_ended(); });
  std::erase_if(shards_, [this](const auto& shard) {
    if (map_->find_shard(shard.first) != nullptr) {
      return false;
    }
    drop_stream(shard.first, "");
    require_current_writes();  // The other shards have applied its outcomes by now.
    return true;
  });
  size_t copy_count = 0;
  for (auto& [shard_id, shard] : shards_) {
    collect_progress(shard_id, shard);
    copy_count += shard.feed && !states_.contains(shard_id) ? 1 : 0;
  }
  for (const auto& [shard_id, record] : map_->get_shards()) {
    Shard& shard = shards_[shard_id];
    const Endpoint primary = record.get_primary().address.get_client_endpoint();
    if (shard.feed && shard.feed->get_primary() != primary) {
      drop_stream(shard_id, "its primary has changed");
    }
    if (!shard.feed && copy_count < kMaxConcurrentCopyCount &&
        read_monotonic_clock() >= shard.backoff.get_retry_time()) {
      shard.feed = std::make_unique<ShardFeed>(connection_options_, shard_id, primary, hash_seed_);
      ++copy_count;
    }
  }
}

void ClusterFeed::collect_progress(ShardId shard_id, Shard& shard) {
  if (!shard.feed) {
    return;
  }
  ShardFeed::Progress progress = shard.feed->take_progress();
  if (!progress.status) {
    shard.backoff.record_failure(read_monotonic_clock());
    return drop_stream(shard_id, progress.status.get_error().message);
  }
  if (progress.copy) {
    states_[shard_id] = std::move(progress.copy);
    timelines_[shard_id] = {.has_recovered = progress.has_recovered};
    replaced_shard_ids_.insert(shard_id);
    min_watermark_ = std::max(min_watermark_, progress.start_time + kShardClockMargin);
    shard.backoff.clear_failures();
    shard.last_error.clear();
  }
  std::ranges::move(progress.batches, std::back_inserter(shard.later_batches));
  shard.end_time = progress.end_time;
  shard.end_commit_time = progress.end_commit_time;
  shard.catch_up_time = progress.catch_up_time;
  if (shard.catch_up_time > MonotonicTime{}) {
    shard.clock_offset = shard.end_time.time_since_epoch() - shard.catch_up_time.time_since_epoch();
  }
}

void ClusterFeed::drop_stream(ShardId shard_id, const std::string& cause) {
  Shard& shard = shards_.at(shard_id);
  if (std::exchange(shard.last_error, cause) != cause && !cause.empty()) {
    print_warning("shard {} must be copied again: {}", abbreviate_id(shard_id), cause);
  }
  if (shard.feed) {
    stopping_feeds_.emplace_back(std::move(shard.feed))->request_stop();
  }
  shard.later_batches.clear();
  // The slots that it has handed off meanwhile are marked by their activation.
  states_.erase(shard_id);
  timelines_.erase(shard_id);
}

void ClusterFeed::record_changes(ShardId shard_id, std::string_view effects) {
  visit_effects(effects, [&](const Effect& effect) {
    if (effect.has_key() && !effect.staging_id) {
      record_changed_key(effect.key);
      if (effect.kind == EffectKind::kRenameKey) {
        record_changed_key(effect.name);
      }
    } else if (effect.kind == EffectKind::kDeleteAllKeys) {
      replaced_shard_ids_.insert(shard_id);
    } else if ((effect.get_spec().fields & EffectSpec::kSlot) != 0) {
      position_.changed_slots.insert_slot(effect.slot);
    } else if (effect.name.starts_with("transfer/")) {
      has_current_import_records_ = false;
    }
  });
}

void ClusterFeed::record_changed_key(std::string_view key) {
  if (position_.changed_keys.emplace(key).second) {
    changed_key_bytes_ += key.size() + kChangedKeyOverheadBytes;
  }
  if (changed_key_bytes_ > kMaxChangedKeyBytes) {
    for (const std::string& changed_key : std::exchange(position_.changed_keys, {})) {
      position_.changed_slots.insert_slot(compute_slot(changed_key));
    }
    changed_key_bytes_ = 0;
  }
}

bool ClusterFeed::has_required_states() {
  if (states_.empty() || states_.size() != shards_.size()) {
    return false;
  }
  if (barrier_time_) {
    for (const auto& [shard_id, shard] : shards_) {
      if (shard.catch_up_time <= *barrier_time_) {
        return false;
      }
    }
    for (const auto& [shard_id, shard] : shards_) {
      min_watermark_ = std::max(min_watermark_, shard.end_time + 1ms);
    }
    min_position_time_ = min_watermark_;
    barrier_time_.reset();
  }
  // The map may not have a new shard yet that takes part in transactions.
  for (const auto& [shard_id, state] : states_) {
    for (const auto& [peer_id, peer] : state->get_transactions().get_peers()) {
      if (!states_.contains(peer_id) && !map_->is_shard_removed(peer_id)) {
        return false;
      }
    }
  }
  return watermark_ >= min_watermark_;
}

bool ClusterFeed::resolve_cut(const ClusterCut& cut) {
  bool is_immutable = true;
  bool has_staged_slots = false;
  position_.reserved_slots = {};
  for (const auto& [shard_id, shard_cut] : cut) {
    Keyspace& state = *states_.at(shard_id);
    is_immutable &= !has_prepared_write(state) && !shard_cut.has_committing_import;
    has_staged_slots |= !shard_cut.staged_slots.empty();
    record_changes(shard_id, shard_cut.pending_effects);
    if (!state.execute_effects(shard_cut.pending_effects)) {
      return false;
    }
    activate_staged_slots(shard_cut, state);
    for (const Slot slot : shard_cut.slots.list_slots()) {
      position_.owners[slot.value] = &state;
      if (state.get_slot_state(slot) == SlotState::kReserved) {
        position_.reserved_slots.insert_slot(slot);
      }
    }
    if (replaced_shard_ids_.contains(shard_id)) {
      position_.changed_slots.insert_set(shard_cut.slots);
    }
  }
  const ScriptCatalog& catalog = *cut.begin()->second.catalog;
  has_current_import_records_ &= position_.changed_slots.is_empty();
  // Between its handoff and its activation, no shard has the import records of a slot.
  if (!has_current_import_records_ && (!has_staged_slots || position_.import_records.empty())) {
    position_.import_records = encode_import_records(states_, cut);
    has_current_import_records_ = !has_staged_slots;
  }
  position_.fence_sequence =
      is_immutable && has_current_import_records_ ? find_fence_sequence(catalog) : 0;
  position_.libraries.clear();
  for (const ScriptCatalog::Item* library : catalog.list_libraries()) {
    position_.libraries.push_back(library->entry.source);
  }
  return true;
}

Status ClusterFeed::visit_position(const PositionVisitor& visitor) {
  if (!has_required_states()) {
    return {};
  }
  ClusterCut cut;
  position_.time = watermark_;
  for (const auto& [shard_id, timeline] : timelines_) {
    cut[shard_id].snapshot_time = watermark_;
    if (const auto& batches =
            timeline.batches.empty() ? shards_.at(shard_id).later_batches : timeline.batches;
        !batches.empty()) {
      position_.time = std::min(position_.time, batches.front().time - 1ms);
    }
  }
  const Status completeness = check_standby_complete(states_);
  if (std::exchange(is_source_complete_, static_cast<bool>(completeness)) && !completeness) {
    print_warning("waiting for the source's own mirror: {}", completeness.get_error().message);
  }
  // A failed check means that a shard has yet to catch up with another's copy.
  if (std::set<ShardId> absent_shard_ids;
      position_.time < min_position_time_ || !check_causal_cut(timelines_, states_) ||
      !assign_cut_slots(states_, list_missing_deciders(states_), cut, absent_shard_ids)) {
    return {};
  }
  const bool is_resolved = resolve_cut(cut);
  Status status = is_resolved ? visitor(position_) : Status{};
  if (is_resolved) {
    min_position_time_ = position_.time + 1ms;
    position_.changed_keys = {};
    changed_key_bytes_ = 0;
    position_.changed_slots = {};
    replaced_shard_ids_.clear();
  }
  for (const auto& [shard_id, shard_cut] : cut) {
    states_.at(shard_id)->roll_back_to({});
    record_changes(shard_id, shard_cut.pending_effects);  // A forced recovery can revoke them.
  }
  return status;
}

}  // namespace slotkv::cli
