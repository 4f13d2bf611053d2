#pragma once

#include <bitset>
#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/slot_key.h"
#include "util/identifiers.h"

namespace slotkv {

// One FIFO queue for each key on which a client waits. A change of a key *signals* its queue. A
// signal is only a hint, which a rollback does not withdraw, so its consumer must examine the key.
class KeyWaitQueues {
 public:
  struct Queue;
  // One client's position in one queue.
  struct Position : boost::intrusive::set_base_hook<> {
    friend bool operator<(const Position& left, const Position& right) {
      return left.sequence_number < right.sequence_number;
    }

    Queue* queue = nullptr;
    uint64_t sequence_number = 0;
    ClientId client_id;
    size_t key_index = 0;  // Among the keys on which the client waits.
  };
  struct Queue {
    Queue(const KeyHasher& hasher, std::string_view key_name)
        : name(key_name), key(hasher.make_key(name)) {}

    std::string name;
    SlotKey key;  // Points into `name`.
    boost::intrusive::set<Position> sleepers;
    size_t position_count = 0;  // In any State.
    size_t observer_count = 0;  // Among `sleepers`.
    size_t reserved_count = 0;  // Of the key's elements.
    uint64_t last_sequence_number = 0;
    bool is_signaled = false;
  };

  // A client that has been told to come back leaves the `sleepers`, so that no pass visits it. It
  // regains its positions if it sleeps again.
  enum class State : uint8_t {
    kSleeping,
    kReserving,  // It reserves one element of each of its keys, unless it only observes them.
    kAbsent,
  };

  // Keeps a client at the end of the queues of `keys` until it is destroyed. An observer may be
  // interested in any state of a key. Any other client is interested only in its elements. An
  // observer with a `group_name` reserves stream entries against the others of that consumer group.
  class Registration {
   public:
    Registration(KeyWaitQueues& queues, ClientId client_id, std::span<const SlotKey> keys,
                 bool is_observer, std::optional<std::string> group_name = {});
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    // Estimates the memory of a registration for `keys`.
    static size_t measure_bytes(std::span<const SlotKey> keys);
    // A repeated key has only one position.
    std::span<const Position> get_positions() const { return positions_; }
    State get_state() const { return state_; }
    // The end of a reservation signals the keys.
    void set_state(State state);
    // Returns the number of reservations that the observer's group has in `queue`.
    size_t count_group_reservations(const Queue& queue) const;

   private:
    void change_reserved_count(Queue& queue, int change);

    KeyWaitQueues& queues_;
    std::vector<Position> positions_;
    bool is_observer_;
    std::optional<std::string> group_name_;
    State state_ = State::kAbsent;
  };

  explicit KeyWaitQueues(const KeyHasher& hasher) : hasher_(hasher) {}

  size_t count_keys() const { return queues_.size(); }
  size_t count_registrations() const { return registration_count_; }

  const Queue* find_queue(const SlotKey& key) const {
    const auto owner = queues_.find(key);
    return owner == queues_.end() ? nullptr : owner->queue.get();
  }

  void signal_key(const SlotKey& key) {
    if (!queues_.empty()) [[unlikely]] {
      find_and_signal_queue(key);
    }
  }
  // Both take constant time. The next call of visit_signaled_queues then examines all queues.
  void signal_slot(Slot slot);
  void signal_all_keys();
  bool has_signals() const { return has_signals_; }
  size_t count_signaled_queues() const { return signaled_queues_.size(); }
  const std::deque<Queue*>& get_signaled_queues() const { return signaled_queues_; }
  // Withdraws the signals that have followed the first `count`.
  void truncate_signals(size_t count);

  // Passes the signaled queues to `visit_queue` in the order of their signals, until none is left.
  // `visit_queue` may end registrations and cause signals. Those of the visited queue are ignored.
  template <typename Visitor>
  void visit_signaled_queues(Visitor visit_queue) {
    for (expand_slot_signals(); !signaled_queues_.empty(); expand_slot_signals()) {
      Queue& queue = *signaled_queues_.front();
      signaled_queues_.pop_front();
      visit_queue(queue);
      clear_signal(queue);
    }
    has_signals_ = false;
  }

  // Must follow a change of the hasher's seed.
  void rehash_keys();

 private:
  struct QueueOwner {
    const SlotKey& get_slot_key() const { return queue->key; }

    mutable std::unique_ptr<Queue> queue;  // rehash_keys moves it out of a table.
  };

  void find_and_signal_queue(const SlotKey& key);
  void signal_queue(Queue& queue);
  void expand_slot_signals();
  void clear_signal(Queue& queue);
  void erase_if_unused(Queue& queue);

  boost::unordered_flat_set<QueueOwner, SlotKeyHash, SlotKeyEqual> queues_;
  bool has_signals_ = false;
  bool has_slot_signals_ = false;
  const KeyHasher& hasher_;
  size_t registration_count_ = 0;
  uint64_t last_sequence_number_ = 0;
  std::map<std::tuple<const Queue*, std::string>, size_t, std::less<>> group_reserved_counts_;
  std::deque<Queue*> signaled_queues_;
  std::bitset<kSlotCount> signaled_slots_;
};

}  // namespace slotkv
