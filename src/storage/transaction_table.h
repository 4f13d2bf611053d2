#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "storage/key_wait_queues.h"
#include "storage/lock_drains.h"
#include "storage/transaction_records.h"
#include "util/byte_buffer.h"
#include "util/slot_set.h"

namespace slotkv {

class UndoLog;

// A shard's prepares with their locks, and its outboxes. Every member has the same, because only
// Keyspace::change_transactions and its effects change them.
class TransactionTable {
 public:
  struct Prepare {
    bool is_overdue(UnixTime now) const { return now - record.prepare_time >= record.timeout; }

    std::string bytes;
    PrepareRecord record;                             // Points into `bytes`.
    boost::container::small_vector<SlotKey, 2> keys;  // Parallel to record.locks.
    uint64_t ordinal = 0;                             // Increases in log order. Not replicated.
    // Vote::is_read_only, which a record with a shared lock does not show. Not replicated.
    mutable bool has_read_only_vote = false;
    boost::intrusive::list_member_hook<> table_hook;
    boost::intrusive::list_member_hook<> peer_hook;
  };
  // In the order of the ordinals.
  template <boost::intrusive::list_member_hook<> Prepare::* Hook>
  using PrepareList = boost::intrusive::list<
      Prepare, boost::intrusive::member_hook<Prepare, boost::intrusive::list_member_hook<>, Hook>>;

  struct LockHolder {
    const Prepare* prepare;
    LockMode mode;
  };

  // The relation to another shard, in both roles.
  struct Peer {
    using Outbox = boost::container::deque<Outcome>;

    // An earlier outcome is needed by no unresolved prepare, so the decider may delete it.
    OutcomeSequence get_acknowledged_sequence() const {
      return prepares.empty() ? applied_sequence : prepares.front().record.base;
    }
    OutcomeSequence get_last_sequence() const {
      return outbox.empty() ? trimmed_sequence : outbox.back().sequence;
    }
    Outbox::const_iterator find_outcome_after(OutcomeSequence sequence) const;

    OutcomeSequence applied_sequence;           // Of the peer's outcomes.
    PrepareList<&Prepare::peer_hook> prepares;  // Those that the peer decides.
    OutcomeSequence trimmed_sequence;           // The last one that was deleted from `outbox`.
    Outbox outbox;
  };

  TransactionTable(const KeyHasher& hasher, UndoLog& undo_log)
      : hasher_(hasher), undo_log_(undo_log), wait_queues_(hasher) {}

  // Applies an encoded TransactionChange. Returns false if it is malformed or inapplicable.
  bool apply_change(std::string_view encoded_change);
  // Appends the effects that recreate the table.
  void encode_state(ByteBuffer& effects) const;
  void clear();

  bool has_prepares() const { return !prepares_.empty(); }
  const PrepareList<&Prepare::table_hook>& get_prepares() const { return ordered_prepares_; }
  Milliseconds get_oldest_age(UnixTime now) const {
    return has_prepares() ? std::max(now - ordered_prepares_.front().record.prepare_time, 0ms)
                          : 0ms;
  }
  const Prepare* find_prepare(TransactionId id) const;
  const std::map<ShardId, Peer>& get_peers() const { return peers_; }
  // Returns an empty Peer for an unknown shard.
  const Peer& get_peer(ShardId shard_id) const;
  // In the order of their ordinals, and compatible with each other.
  std::span<const LockHolder> get_lock_holders(const SlotKey& key) const {
    const auto lock = locks_.find(key.get_hash());
    return lock == locks_.end() ? std::span<const LockHolder>()
                                : std::span(lock->second.data(), lock->second.size());
  }
  // Returns the first prepare that has locked a key of `scope`, or null.
  const Prepare* find_oldest_holder(const DrainScope& scope) const;
  // Returns the greatest start time among the latest prepares.
  uint64_t estimate_max_start_time_us() const;

  static uint64_t measure_prepare(const Prepare& prepare);
  static uint64_t measure_outcome(const Outcome& outcome) {
    return sizeof(Outcome) + outcome.effects.size();
  }
  // The prepares themselves, and the memory that their effects will need.
  uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // The share of those bytes that belongs to prepares with exports or without effects. It is an
  // upper bound, of which most outcomes use little.
  uint64_t get_allowance_bytes() const { return allowance_bytes_; }
  uint64_t get_outbox_bytes() const { return outbox_bytes_; }
  uint64_t count_outcomes() const { return outcome_count_; }
  uint64_t get_last_ordinal() const { return last_ordinal_; }
  // Ordinals are comparable only while this stays the same.
  uint64_t get_generation() const { return generation_; }

  // The rest is no replicated state.

  // The removal of a lock holder signals its key.
  KeyWaitQueues& get_wait_queues() { return wait_queues_; }
  LockDrains& get_drains() { return drains_; }
  // The participants whose outboxes have grown, with repetitions. The caller clears them.
  std::vector<ShardId>& get_appended_peer_ids() { return appended_peer_ids_; }
  // For transfers. Returns whether no key of `slots` is locked. Otherwise the caller must ask again
  // within a few milliseconds, and meanwhile is_draining holds. A lock that is overdue starts no
  // such delay.
  bool drain_slots(const SlotSet& slots, UnixTime now);
  // Whether a new prepare in `slot` must wait.
  bool is_draining(Slot slot) const { return has_drain() && draining_slots_.contains(slot); }
  bool has_drain() const { return !draining_slots_.is_empty(); }
  // Ends the delays whose callers have stopped asking.
  void expire_drains(UnixTime now) {
    if (has_drain() && now >= drain_end_time_) {
      draining_slots_ = {};
    }
  }

 private:
  static uint64_t measure_allowance(const Prepare& prepare);
  bool apply_record(PrepareRemoval removal);
  bool apply_record(OutboxAppend append);
  bool apply_record(OutboxTrim trim);
  bool apply_record(InboxAdvance advance);
  Peer& find_or_add_peer(ShardId shard_id);
  bool add_prepare(std::string_view encoded_record);
  void link_prepare(const std::shared_ptr<Prepare>& prepare);
  std::shared_ptr<Prepare> unlink_prepare(TransactionId id);
  void count_outcome(const Outcome& outcome, int change);

  const KeyHasher& hasher_;
  UndoLog& undo_log_;
  boost::unordered_flat_map<TransactionId, std::shared_ptr<Prepare>> prepares_;
  PrepareList<&Prepare::table_hook> ordered_prepares_;
  std::map<ShardId, Peer> peers_;
  // A search of `peers_` takes a cache miss at each level.
  boost::unordered_flat_map<ShardId, Peer*> peer_index_;
  // By the key's 64-bit hash, whose seed is secret.
  boost::unordered_flat_map<uint64_t, boost::container::small_vector<LockHolder, 1>> locks_;
  uint64_t reserved_bytes_ = 0;
  uint64_t allowance_bytes_ = 0;
  uint64_t outbox_bytes_ = 0;
  uint64_t outcome_count_ = 0;
  uint64_t last_ordinal_ = 0;
  uint64_t generation_ = 0;
  KeyWaitQueues wait_queues_;
  LockDrains drains_;
  std::vector<ShardId> appended_peer_ids_;
  SlotSet draining_slots_;
  UnixTime drain_end_time_;
};

}  // namespace slotkv
