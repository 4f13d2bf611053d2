// The functions of Keyspace that delete the expired fields of live hashes.

#include "storage/collections/expiring_hash.h"
#include "storage/effects/mutation.h"
#include "storage/keyspace.h"

namespace slotkv {

void Keyspace::reclaim_expired_fields(std::span<const Entry* const> hashes, UnixTime now,
                                      size_t max_field_count) {
  std::vector<HashField> fields;
  std::vector<CollectionElement> elements;
  for (const Entry* entry : hashes) {
    fields.clear();
    elements.clear();
    ExpiringHash(*entry, now).collect_expired_fields(max_field_count, fields);
    UnixTime last_deadline = UnixTime::min();
    for (auto field = fields.begin(); field != fields.end() && max_field_count > 0; ++field) {
      elements.push_back({field->name, {}});
      last_deadline = std::max(last_deadline, field->deadline);
      max_field_count =
          subtract_saturating(max_field_count, compute_field_weight(entry->get_key(), field->name));
    }
    if (elements.empty()) {
      return;
    }
    reclaimed_field_count_ += elements.size();
    record_field_expiry(entry->get_key(), last_deadline);
    delete_hash_fields(get_hasher().make_key(entry->get_key()), elements);
  }
}

void Keyspace::delete_hash_fields(const SlotKey& key, std::span<const CollectionElement> fields) {
  ElementRun run{
      {.kind = EffectKind::kDeleteElement, .type = ValueType::kHash, .key = key.get_name()}};
  for (; !fields.empty(); fields = fields.subspan(run.elements.size())) {
    run.elements = fields.first(std::min(fields.size(), kMaxElementRunLength));
    execute_element_run(run, key, SIZE_MAX);
  }
}

}  // namespace slotkv
