// The functions of Keyspace that examine all of its data.

#include "storage/collections/large_collection.h"
#include "storage/collections/packed_collection.h"
#include "storage/keyspace.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

Status verify_table(TableId id, const EntryTable& table) {
  if (table.count_entries() == 0 || !table.is_consistent()) {
    return make_error("table of slot={} staging_id={} is empty or disagrees with a recount",
                      id.slot.value, id.staging_id.value);
  }
  Status status;
  table.visit_entries([&](const Entry& entry) {
    const bool has_valid_value =
        entry.get_type() == ValueType::kString ||
        (entry.is_large() ? entry.get_large_collection().is_consistent()
                          : PackedCollection(entry.get_payload()).is_valid(entry.get_type()));
    if (!has_valid_value || compute_slot(entry.get_key()) != id.slot) {
      status = make_error("key '{}' in slot={} is in the wrong slot or has an inconsistent value",
                          sanitize_text(entry.get_key()), id.slot.value);
    }
  });
  return status;
}

Status verify_served_tables(const TableStore& tables) {
  KeyCounters recount;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (tables.get_summary_tree().get_summary(slot) != tables.summarize_slot(slot)) {
      return make_error("summary of slot={} disagrees with its table", index);
    }
    if (const EntryTable* table = tables.find_served_table(slot)) {
      if (!can_hold_keys(tables.get_slot_state(slot))) {
        return make_error("slot={} has served keys but is absent or reserved", index);
      }
      SLOTKV_RETURN_IF_ERROR(verify_table({slot}, *table));
      recount += table->get_counters();
    }
  }
  if (recount != tables.get_served_counters() || !tables.get_summary_tree().is_consistent()) {
    return make_error("served totals disagree with a recount of key_count={}", recount.key_count);
  }
  return {};
}

Status verify_staged_tables(const TableStore& tables) {
  std::map<StagingId, KeyCounters> recounts;
  for (const TableId id : tables.list_staged_tables()) {
    const EntryTable* table = tables.find_table(id);
    SLOTKV_RETURN_IF_ERROR(verify_table(id, *table));
    recounts[id.staging_id] += table->get_counters();
  }
  for (const auto& [staging_id, recount] : recounts) {
    if (recount != tables.get_staging_counters(staging_id)) {
      return make_error("counters of staging_id={} disagree with a recount", staging_id.value);
    }
  }
  return {};
}

uint64_t mix_bytes(uint64_t digest, std::string_view bytes) {
  return KeyHasher(digest).hash_bytes(bytes);
}

uint64_t mix_number(uint64_t digest, uint64_t number) {
  return Random(Random(digest)() ^ number)();
}

// Sums the digests of unordered parts.
uint64_t digest_entry(const Entry& entry) {
  uint64_t digest = 0;
  if (entry.get_type() == ValueType::kString) {
    digest = mix_bytes(0, entry.get_string());
  } else if (is_item_sequence(entry.get_type())) {
    const ListView list = entry.get_list();
    list.visit_items(0, list.count_items(), VisitOrder::kAscending, [&](std::string_view item) {
      digest = mix_bytes(digest, item);
      return true;
    });
  } else {
    HashView(entry).visit_fields([&](const HashField& field) {
      const uint64_t seed = to_unix_ms(field.deadline) ^ to_unix_ms(kNoDeadline);
      digest += mix_bytes(mix_bytes(seed, field.name), field.value);
    });
  }
  digest = mix_number(digest, static_cast<uint64_t>(entry.get_type()));
  return mix_bytes(mix_number(digest, to_unix_ms(entry.get_key_deadline())), entry.get_key());
}

uint64_t digest_table(StagingId staging_id, const EntryTable& table) {
  uint64_t digest = 0;
  table.visit_entries(
      [&](const Entry& entry) { digest += mix_number(digest_entry(entry), staging_id.value); });
  return digest;
}

}  // namespace

Status Keyspace::verify_invariants() const {
  SLOTKV_RETURN_IF_ERROR(verify_served_tables(state_.tables));
  SLOTKV_RETURN_IF_ERROR(verify_staged_tables(state_.tables));
  const uint64_t allocated_bytes = state_.context.allocator.get_allocated_bytes();
  if (get_memory_usage().get_total_bytes() != allocated_bytes) {
    return make_error("accounted_bytes={} differs from allocated_bytes={}",
                      get_memory_usage().get_total_bytes(), allocated_bytes);
  }
  return {};
}

uint64_t Keyspace::compute_digest() const {
  uint64_t digest = 0;
  ByteBuffer effects;
  get_transactions().encode_state(effects);
  if (!effects.empty()) {
    digest = mix_bytes(digest, effects.get_view());
  }
  for (const auto& [name, value] : get_records()) {
    digest = mix_bytes(mix_bytes(digest, name), value);
  }
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SlotStatus& status = get_slot_status(make_slot(index));
    if (status != SlotStatus{}) {
      digest = mix_number(mix_number(digest, index), static_cast<uint64_t>(status.state));
      digest = mix_number(mix_number(digest, status.epoch.value), status.owner.value);
    }
    if (const EntryTable* table = state_.tables.find_served_table(make_slot(index))) {
      digest += digest_table({}, *table);
    }
  }
  for (const TableId id : state_.tables.list_staged_tables()) {
    digest += digest_table(id.staging_id, *state_.tables.find_table(id));
  }
  return digest;
}

}  // namespace slotkv
