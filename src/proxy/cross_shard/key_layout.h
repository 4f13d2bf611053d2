#pragma once

#include "proxy/cross_shard/counter_deciders.h"
#include "proxy/cross_shard/hot_key_sketch.h"
#include "proxy/cross_shard/key_order.h"
#include "proxy/cross_shard/large_key_table.h"
#include "proxy/cross_shard/transaction_plan.h"
#include "proxy/routing_table.h"

namespace slotkv {

// A request with more keys is neither in the HotKeySketch nor in a KeyOrder.
inline constexpr size_t kMaxRecordedKeyCount = 256;

// Such a command succeeds only on a small value, which is cheap to export.
inline bool is_counter_update(const CommandSpec& command) {
  return command.name.starts_with("incr") || command.name.starts_with("decr");
}

// What a proxy has learned for the choice of deciders.
struct DeciderHistory {
  HotKeySketch hot_keys;
  CounterDeciders counters;
  LargeKeyTable large_keys;
};

// The keys of a cross-shard request, and the choice of its decider. It is the input of each
// TransactionPlan of that request.
struct KeyLayout {
  struct Key {
    uint64_t hash = 0;
    Slot slot;
    KeyPlacement placement;
    // A hot counter. If it is exported, transactions with the same decider share its lock.
    bool is_shared = false;
  };
  using Counters = boost::container::small_vector<CounterDeciders::Counter, 4>;

  // Returns nothing if `requests` have a command that cannot run beside another shard's. The slots
  // of `requests` must have owners. `default_slot` is that of the decider if they have no key.
  static std::optional<KeyLayout> create_layout(const RequestList& requests,
                                                const RoutingTable& routes, Slot default_slot,
                                                DeciderHistory& history, MonotonicTime now);

  bool has_changed_owner(const RoutingTable& routes) const;
  void update_owners(const RoutingTable& routes);
  bool has_shared_export() const;
  Counters list_shared_counters() const;  // Each once.
  // Makes all commands with a key of the shard run on the decider.
  void export_shard(ShardIndex shard_index);
  // Returns false if the decider is pinned, or if the shard has no key.
  bool move_decider(ShardIndex shard_index);
  TransactionPlan create_plan(const RequestList& requests) const;
  // If `uses_circuit`, the decider's part is sent only on the client's circuit.
  void record_uses(KeyOrder& order, KeyOrder::User& user, bool uses_circuit) const;

  boost::container::small_vector<Key, 16> keys;  // In the order of RequestList::get_all_keys.
  Slot decider_slot;
  ShardIndex decider_index = 0;
  bool is_decider_pinned = false;    // A command covers or names the decider's shard.
  bool reaches_whole_shard = false;  // A command can use keys of the decider that it does not name.
  bool has_remote_pattern = false;   // A SORT can do so on a participant.
  bool shares_read_counters = false;  // It only reads, and has shared keys.
  bool has_assertion = false;
  bool may_take_read_lock = false;  // A command with keys is no write.
};

}  // namespace slotkv
