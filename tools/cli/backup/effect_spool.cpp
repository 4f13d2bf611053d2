#include "cli/backup/effect_spool.h"

#include <random>

#include "util/slot_filter.h"

namespace slotkv::cli {

// Applies the effects of one partition, with the structural effects at their original positions.
class EffectSpool::PartitionBuilder {
 public:
  explicit PartitionBuilder(std::span<const IndexedEffect> structural_effects)
      : structural_effects_(structural_effects) {}

  // `index` must increase from call to call.
  Status add_effect(uint64_t index, std::string_view bytes) {
    constexpr size_t kBatchBytes = 64 * kKiB;
    add_structural_effects_before(index);
    batch_.append(bytes);
    return batch_.size() >= kBatchBytes ? apply_batch() : Status{};
  }

  Status finish_partition(const PartitionVisitor& visitor) {
    add_structural_effects_before(UINT64_MAX);
    SLOTKV_RETURN_IF_ERROR(apply_batch());
    return visitor(*keyspace_);
  }

 private:
  void add_structural_effects_before(uint64_t index) {
    while (!structural_effects_.empty() && structural_effects_.front().index < index) {
      batch_.append(structural_effects_.front().bytes);
      structural_effects_ = structural_effects_.subspan(1);
    }
  }

  Status apply_batch() {
    Status status = keyspace_->apply_effects(batch_.get_view());
    batch_.clear();
    return status;
  }

  std::span<const IndexedEffect> structural_effects_;  // Those not yet added.
  ByteBuffer batch_;
  std::unique_ptr<Keyspace> keyspace_ = std::make_unique<Keyspace>(std::random_device()());
};

Status EffectSpool::open_file(const std::filesystem::path& directory) {
  return spool_.open_file(directory, "--dir");
}

Status EffectSpool::append_effects(std::string_view effects) {
  while (!effects.empty()) {
    ByteReader reader(effects);
    Effect effect;
    if (!decode_effect(reader, effect)) {
      return make_error("effect {} of the backup stream is malformed", effect_count_);
    }
    const size_t byte_count = effects.size() - reader.get_remaining().size();
    SLOTKV_RETURN_IF_ERROR(append_effect(effect, effects.substr(0, byte_count)));
    effects.remove_prefix(byte_count);
  }
  return {};
}

Status EffectSpool::append_effect(const Effect& effect, std::string_view bytes) {
  const uint64_t index = effect_count_++;
  if (effect.kind == EffectKind::kRenameKey) {
    renamed_keys_.emplace(effect.key);
    renamed_keys_.emplace(effect.name);
  } else if (effect.kind == EffectKind::kSetSlotStatus) {
    is_slot_owned_[effect.slot.value] = effect.status.state != SlotState::kAbsent;
  }
  if (effect.has_key()) {
    const size_t hash = std::hash<std::string_view>()(effect.key);
    return spool_.append_record(hash % spool_.count_sequences(), {index, bytes});
  }
  if (effect.kind != EffectKind::kSetRecord && effect.kind != EffectKind::kDeleteRecord) {
    structural_effects_.push_back({index, std::string(bytes)});
  }
  return {};
}

SlotSet EffectSpool::get_owned_slots() const {
  return filter_all_slots([this](Slot slot) { return is_slot_owned_[slot.value]; });
}

Status EffectSpool::visit_partitions(const PartitionVisitor& visitor) const {
  std::vector<IndexedEffect> deferred_effects;
  for (size_t index = 0; index < spool_.count_sequences(); ++index) {
    SLOTKV_RETURN_IF_ERROR(visit_partition(index, visitor, deferred_effects));
  }
  std::ranges::sort(deferred_effects, {}, &IndexedEffect::index);
  PartitionBuilder builder(structural_effects_);
  for (const IndexedEffect& effect : deferred_effects) {
    SLOTKV_RETURN_IF_ERROR(builder.add_effect(effect.index, effect.bytes));
  }
  return builder.finish_partition(visitor);
}

Status EffectSpool::visit_partition(size_t partition_index, const PartitionVisitor& visitor,
                                    std::vector<IndexedEffect>& deferred_effects) const {
  RecordReader reader(spool_);
  reader.add_sequence(partition_index);
  PartitionBuilder builder(structural_effects_);
  for (SpoolRecord record;;) {
    SLOTKV_ASSIGN_OR_RETURN(const bool has_record, reader.read_record(record));
    if (!has_record) {
      return builder.finish_partition(visitor);
    }
    if (has_renamed_key(record.bytes)) {
      deferred_effects.push_back({record.tag, std::string(record.bytes)});
    } else {
      SLOTKV_RETURN_IF_ERROR(builder.add_effect(record.tag, record.bytes));
    }
  }
}

bool EffectSpool::has_renamed_key(std::string_view effect_bytes) const {
  ByteReader reader(effect_bytes);
  Effect effect;
  return !renamed_keys_.empty() && decode_effect(reader, effect) &&
         renamed_keys_.contains(effect.key);
}

}  // namespace slotkv::cli
