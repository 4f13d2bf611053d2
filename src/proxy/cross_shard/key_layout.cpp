#include "proxy/cross_shard/key_layout.h"

#include "commands/key_pattern.h"

namespace slotkv {
namespace {

// Returns the slot whose owner must run `request` itself.
std::optional<Slot> find_pinned_slot(const Request& request, Slot first_slot) {
  const CommandFlags flags = request.command->flags;
  if (flags.has_slot_argument) {
    return parse_slot(request.arguments[2]);
  }
  return flags.is_keyspace_wide ? std::optional(first_slot) : std::nullopt;
}

bool can_span_shards(const Request& request) {
  const CommandSpec& command = *request.command;
  return !command.name.starts_with("wait") && !command.flags.changes_catalog &&
         !std::holds_alternative<TransactionControl>(command.handler) &&
         !(command.flags.is_pubsub && request.keys.size() > 1);
}

// A read would stall the running transactions on its hot counters, unless it shares their locks.
std::optional<Slot> join_counter_decider(KeyLayout& layout, const RoutingTable& routes,
                                         const CounterDeciders& counters, MonotonicTime now) {
  std::optional<Slot> decider_slot;
  for (const KeyLayout::Key& key : layout.keys) {
    if (const std::optional<Slot> slot = counters.find_running_decider(key.hash, now);
        slot && routes.find_owner(*slot) != routes.find_owner(key.slot)) [[unlikely]] {
      decider_slot = slot;
    }
  }
  for (size_t index = 0; decider_slot && index < layout.keys.size(); ++index) {
    KeyLayout::Key& key = layout.keys[index];
    const std::optional<Slot> slot = counters.find_running_decider(key.hash, now);
    key.is_shared = slot && routes.find_owner(*slot) == routes.find_owner(*decider_slot);
    key.placement.runs_on_decider |= key.is_shared;
  }
  layout.shares_read_counters = decider_slot.has_value();
  return decider_slot;
}

std::optional<Slot> find_largest_key_slot(const KeyLayout& layout, const LargeKeyTable& large_keys,
                                          MonotonicTime now) {
  const auto get_size = [&](const KeyLayout::Key& key) {
    return large_keys.get_size(key.hash, now);
  };
  const auto largest = std::ranges::max_element(layout.keys, {}, get_size);
  return largest != layout.keys.end() && get_size(*largest) > 0 ? std::optional(largest->slot)
                                                                : std::nullopt;
}

// Prefers `pinned_slot`, the decider of its hot counters, a key that is expensive to copy, the
// hottest written key, and then the first one.
std::optional<Slot> select_decider_slot(const RequestList& requests, DeciderHistory& history,
                                        const RoutingTable& routes, KeyLayout& layout,
                                        std::optional<Slot> pinned_slot, MonotonicTime now) {
  auto& keys = layout.keys;
  std::optional<Slot> first_written_slot;
  boost::container::small_vector<uint64_t, 16> written_hashes;
  boost::container::small_vector<uint64_t, 4> counter_hashes;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request request = requests.get_request(index);
    if (request.keys.empty() || !request.command->may_change_state()) {
      continue;
    }
    first_written_slot = first_written_slot.value_or(request.keys.front().get_slot());
    std::ranges::transform(request.keys, std::back_inserter(written_hashes), &SlotKey::get_hash);
    if (is_counter_update(*request.command)) {
      counter_hashes.push_back(written_hashes.back());
    }
  }
  if (keys.size() > kMaxRecordedKeyCount || (written_hashes.empty() && pinned_slot)) {
    return pinned_slot ? pinned_slot : first_written_slot;
  }
  if (written_hashes.empty()) {
    return join_counter_decider(layout, routes, history.counters, now);
  }
  std::ranges::sort(written_hashes);
  written_hashes.erase(std::ranges::unique(written_hashes).begin(), written_hashes.end());
  const auto get_slot = [&](uint64_t hash) {
    return std::ranges::find(keys, hash, &KeyLayout::Key::hash)->slot;
  };
  HotKeySketch& sketch = history.hot_keys;
  const std::optional<uint64_t> hottest_hash = sketch.record_transaction(
      {written_hashes.data(), written_hashes.size()},
      [&](uint64_t hash) { return routes.find_owner(get_slot(hash))->id; });
  if (hottest_hash) {
    for (KeyLayout::Key& key : keys) {
      key.is_shared = std::ranges::count(counter_hashes, key.hash) > 0 && sketch.is_hot(key.hash);
      key.placement.runs_on_decider |= key.is_shared;
    }
  }
  std::optional<Slot> slot = pinned_slot    ? pinned_slot
                             : hottest_hash ? get_slot(*hottest_hash)
                                            : first_written_slot;
  if (!pinned_slot && hottest_hash && std::ranges::count(counter_hashes, *hottest_hash) > 0) {
    const KeyLayout::Counters counters = layout.list_shared_counters();
    slot = history.counters.select_decider({counters.data(), counters.size()}, *slot, now);
  } else if (const std::optional<Slot> large_slot =
                 pinned_slot ? std::nullopt
                             : find_largest_key_slot(layout, history.large_keys, now)) {
    slot = large_slot;
  }
  if (pinned_slot == keys.front().slot &&
      std::ranges::binary_search(written_hashes, keys.front().hash)) {
    sketch.record_pinned_decider(keys.front().hash);
  }
  return slot;
}

}  // namespace

std::optional<KeyLayout> KeyLayout::create_layout(const RequestList& requests,
                                                  const RoutingTable& routes, Slot default_slot,
                                                  DeciderHistory& history, MonotonicTime now) {
  std::optional<KeyLayout> layout(std::in_place);
  const std::span<const SlotKey> all_keys = requests.get_all_keys();
  const Slot first_slot = all_keys.empty() ? default_slot : all_keys.front().get_slot();
  std::optional<Slot> pinned_slot;
  std::optional<Slot> channel_slot;
  std::vector<Slot> pattern_slots;
  bool forbids_exports = false;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request request = requests.get_request(index);
    const std::optional<Slot> slot = find_pinned_slot(request, first_slot);
    if (!can_span_shards(request) ||
        (slot && pinned_slot && routes.find_owner(*slot) != routes.find_owner(*pinned_slot))) {
      return std::nullopt;
    }
    pinned_slot = pinned_slot ? pinned_slot : slot;
    if (request.command->flags.is_pubsub && !request.keys.empty() && !channel_slot) {
      channel_slot = request.keys.front().get_slot();
    }
    if (has_key_pattern(request)) {
      pattern_slots.push_back(request.keys.front().get_slot());
    }
    // Only the decider can publish a script's messages, or serve its undeclared keys.
    const bool is_script = request.command->is_script();
    layout->reaches_whole_shard |= is_script || slot.has_value();
    forbids_exports |= slot && !has_listing_scope(*request.command);
    layout->has_assertion |= request.command->name == "assert";
    layout->may_take_read_lock |= !request.keys.empty() && !request.command->is_write();
    for (const SlotKey& key : request.keys) {
      layout->keys.push_back({key.get_hash(), key.get_slot(), {.runs_on_decider = is_script}});
    }
  }
  // A participant must lock each key of a pattern and the channel of a message, so the first of
  // those selects the decider.
  forbids_exports |= !pattern_slots.empty() || channel_slot;
  layout->reaches_whole_shard |= !pattern_slots.empty();
  layout->is_decider_pinned = pinned_slot || !pattern_slots.empty();
  if (!pinned_slot) {
    pinned_slot = pattern_slots.empty() ? channel_slot : pattern_slots.front();
  }
  layout->has_remote_pattern = std::ranges::any_of(pattern_slots, [&](Slot slot) {
    return routes.find_owner(slot) != routes.find_owner(*pinned_slot);
  });
  layout->decider_slot =
      forbids_exports ? *pinned_slot
                      : select_decider_slot(requests, history, routes, *layout, pinned_slot, now)
                            .value_or(first_slot);
  layout->update_owners(routes);
  return layout;
}

bool KeyLayout::has_changed_owner(const RoutingTable& routes) const {
  return routes.find_owner(decider_slot)->index != decider_index ||
         std::ranges::any_of(keys, [&](const Key& key) {
           return routes.find_owner(key.slot)->index != key.placement.shard_index;
         });
}

void KeyLayout::update_owners(const RoutingTable& routes) {
  decider_index = routes.find_owner(decider_slot)->index;
  for (Key& key : keys) {
    key.placement.shard_index = routes.find_owner(key.slot)->index;
  }
}

bool KeyLayout::has_shared_export() const {
  return std::ranges::any_of(keys, [this](const Key& key) {
    return key.is_shared && key.placement.shard_index != decider_index;
  });
}

KeyLayout::Counters KeyLayout::list_shared_counters() const {
  Counters counters;
  for (const Key& key : keys) {
    if (key.is_shared &&
        std::ranges::count(counters, key.hash, &CounterDeciders::Counter::hash) == 0) {
      counters.push_back({key.hash, key.slot});
    }
  }
  return counters;
}

void KeyLayout::export_shard(ShardIndex shard_index) {
  for (Key& key : keys) {
    key.placement.runs_on_decider |= key.placement.shard_index == shard_index;
  }
}

bool KeyLayout::move_decider(ShardIndex shard_index) {
  const auto key = std::ranges::find(
      keys, shard_index, [](const Key& element) { return element.placement.shard_index; });
  if (is_decider_pinned || key == keys.end()) {
    return false;
  }
  decider_slot = key->slot;
  decider_index = shard_index;
  return true;
}

TransactionPlan KeyLayout::create_plan(const RequestList& requests) const {
  boost::container::small_vector<KeyPlacement, 32> placements;
  std::ranges::transform(keys, std::back_inserter(placements), &Key::placement);
  return {requests, {placements.data(), placements.size()}, decider_index};
}

void KeyLayout::record_uses(KeyOrder& order, KeyOrder::User& user, bool uses_circuit) const {
  if (reaches_whole_shard) {
    order.add_whole_shard_use(user, decider_index);
  }
  ShardIndex last_part_index = 0;
  for (const Key& key : keys) {
    const ShardIndex shard_index = key.placement.shard_index;
    if (uses_circuit && shard_index == decider_index) {
      order.add_circuit_use(user, key.hash);
      continue;
    }
    if (std::exchange(last_part_index, shard_index) != shard_index) {
      order.add_remote_part(user, shard_index);
    }
    order.add_remote_use(user, key.hash, key.is_shared ? decider_index : 0);
  }
}

}  // namespace slotkv
