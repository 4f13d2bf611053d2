#pragma once

// A request that needs several keys unlocked at one instant *drains* them: their later prepares
// wait until it has run. Drains affect only liveness, so they are no replicated state. See
// docs/internals/cross-shard-protocol.md.

#include <boost/intrusive/set.hpp>
#include <span>
#include <vector>

#include "storage/slot_key.h"
#include "util/auto_unlink_list.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "util/slot_set.h"

namespace slotkv {

// The keys that one drain covers.
struct DrainScope {
  static constexpr size_t kMaxKeyCount = 1024;

  // Beyond kMaxKeyCount, it adds the slots of `keys` instead.
  void add_keys(std::span<const SlotKey> keys);
  void add_key_slots(std::span<const SlotKey> keys);
  bool covers(const SlotKey& key) const;
  bool is_valid() const { return key_hashes.size() <= kMaxKeyCount; }

  std::vector<uint64_t> key_hashes;
  SlotSet slots;
};

// Orders drains and the prepares that they delay. A higher number is later.
using DrainSequence = uint64_t;

// A prepare that has waited for a drain. No later drain delays it, so neither side starves.
struct DelayedPrepare : AutoUnlinkHook {
  ClientId client_id;
  DrainSequence sequence = 0;
};

class LockDrains {
 public:
  // Delays prepares until it is destroyed.
  class Drain : public AutoUnlinkHook {
   public:
    // `max_holder_start_time_us` is the start of the youngest transaction that it may wait for.
    Drain(LockDrains& drains, DrainScope scope, MonotonicTime now,
          uint64_t max_holder_start_time_us);
    Drain(const Drain&) = delete;
    Drain& operator=(const Drain&) = delete;
    ~Drain() { drains_.has_ended_drain_ |= !drains_.delayed_prepares_.empty(); }

    const DrainScope& get_scope() const { return scope_; }
    MonotonicTime get_start_time() const { return start_time_; }

   private:
    friend LockDrains;
    struct Key : boost::intrusive::set_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
      friend bool operator<(const Key& left, const Key& right) { return left.hash < right.hash; }

      uint64_t hash = 0;
      const Drain* drain = nullptr;
    };

    LockDrains& drains_;
    DrainScope scope_;
    DrainSequence sequence_;
    MonotonicTime start_time_;
    uint64_t max_holder_start_time_us_;
    std::vector<Key> keys_;
  };

  // A prepare that asks for a lock.
  struct Candidate {
    const DelayedPrepare* delay = nullptr;  // May be unlinked.
    // The start of its transaction, if that may hold locks on other shards.
    std::optional<uint64_t> start_time_us;
  };

  bool is_empty() const { return keys_.empty() && slot_drains_.empty(); }
  bool must_delay_prepare(const SlotKey& key, const Candidate& candidate, MonotonicTime now) const;
  // `prepare` keeps its position until it is unlinked.
  void add_delayed_prepare(DelayedPrepare& prepare, ClientId client_id);
  bool has_resumable_prepares() const { return has_ended_drain_; }
  // Returns the clients of the delayed prepares in order, if a drain has ended since the last call.
  std::vector<ClientId> take_resumable_clients();

  // What the requests of a replica ask its primary to drain. The sender clears it.
  std::vector<DrainScope>& get_requested_scopes() { return requested_scopes_; }

 private:
  // Both have the drains of a key in the order of their sequence.
  boost::intrusive::multiset<Drain::Key, boost::intrusive::constant_time_size<false>> keys_;
  AutoUnlinkList<Drain> slot_drains_;
  AutoUnlinkList<DelayedPrepare> delayed_prepares_;
  DrainSequence last_sequence_ = 0;
  bool has_ended_drain_ = false;
  std::vector<DrainScope> requested_scopes_;
};

}  // namespace slotkv
