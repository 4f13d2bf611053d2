#include "storage/key_watch.h"

namespace slotkv {

KeyWatch::KeyWatch(KeyReader& reader, const SlotKey& key)
    : registry_(&reader.keyspace_.state_.watches),
      watched_key_(&registry_->add_watch(key)),
      observation_(observe_key(reader)) {}

KeyWatch::KeyWatch(KeyWatch&& other) noexcept
    : registry_(std::exchange(other.registry_, nullptr)),
      watched_key_(other.watched_key_),
      observation_(other.observation_) {}

KeyWatch& KeyWatch::operator=(KeyWatch&& other) noexcept {
  std::swap(registry_, other.registry_);
  std::swap(watched_key_, other.watched_key_);
  std::swap(observation_, other.observation_);
  return *this;
}

KeyWatch::~KeyWatch() {
  if (registry_ != nullptr) {
    registry_->remove_watch(*watched_key_);
  }
}

size_t KeyWatch::count_live_parts(KeyReader& reader, const SlotKey& key) {
  const Entry* entry = reader.find_key(key);
  if (entry == nullptr) {
    return 0;
  }
  return entry->get_type() == ValueType::kHash ? reader.view_hash(*entry).count_fields() : 1;
}

KeyWatch::Observation KeyWatch::observe_key(KeyReader& reader) const {
  return {registry_->get_generation(), watched_key_->version,
          count_live_parts(reader, get_slot_key())};
}

}  // namespace slotkv
