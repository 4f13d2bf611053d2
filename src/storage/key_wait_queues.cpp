#include "storage/key_wait_queues.h"

#include <algorithm>
#include <utility>

namespace slotkv {

KeyWaitQueues::Registration::Registration(KeyWaitQueues& queues, ClientId client_id,
                                          std::span<const SlotKey> keys, bool is_observer,
                                          std::optional<std::string> group_name)
    : queues_(queues), is_observer_(is_observer), group_name_(std::move(group_name)) {
  ++queues_.registration_count_;
  const uint64_t sequence_number = ++queues_.last_sequence_number_;
  positions_.reserve(keys.size());  // A linked position must not move.
  for (const SlotKey& key : keys) {
    auto owner = queues_.queues_.find(key);
    if (owner == queues_.queues_.end()) {
      owner = queues_.queues_
                  .insert(QueueOwner{std::make_unique<Queue>(queues_.hasher_, key.get_name())})
                  .first;
    }
    Queue& queue = *owner->queue;
    if (std::exchange(queue.last_sequence_number, sequence_number) != sequence_number) {
      ++queue.position_count;
      positions_.push_back({.queue = &queue,
                            .sequence_number = sequence_number,
                            .client_id = client_id,
                            .key_index = static_cast<size_t>(&key - keys.data())});
    }
  }
  set_state(State::kSleeping);
}

KeyWaitQueues::Registration::~Registration() {
  set_state(State::kAbsent);
  --queues_.registration_count_;
  for (const Position& position : positions_) {
    --position.queue->position_count;
    queues_.erase_if_unused(*position.queue);
  }
}

size_t KeyWaitQueues::Registration::measure_bytes(std::span<const SlotKey> keys) {
  size_t byte_count = keys.size() * (sizeof(Position) + sizeof(Queue) + 2 * sizeof(QueueOwner));
  for (const SlotKey& key : keys) {
    byte_count += key.get_name().size();
  }
  return byte_count;
}

void KeyWaitQueues::Registration::set_state(State state) {
  const State old_state = std::exchange(state_, state);
  const bool can_reserve = !is_observer_ || group_name_;
  for (Position& position : positions_) {
    Queue& queue = *position.queue;
    if (old_state == State::kSleeping) {
      queue.sleepers.erase(queue.sleepers.iterator_to(position));
      queue.observer_count -= is_observer_ ? 1 : 0;
    } else if (old_state == State::kReserving && can_reserve) {
      change_reserved_count(queue, -1);
      queues_.signal_queue(queue);
    }
    if (state == State::kSleeping) {
      queue.sleepers.insert(queue.sleepers.end(), position);
      queue.observer_count += is_observer_ ? 1 : 0;
    } else if (state == State::kReserving && can_reserve) {
      change_reserved_count(queue, 1);
    }
  }
}

void KeyWaitQueues::Registration::change_reserved_count(Queue& queue, int change) {
  if (!group_name_) {
    queue.reserved_count += change;
    return;
  }
  const auto count = queues_.group_reserved_counts_.try_emplace({&queue, *group_name_}).first;
  count->second += change;
  if (count->second == 0) {
    queues_.group_reserved_counts_.erase(count);
  }
}

size_t KeyWaitQueues::Registration::count_group_reservations(const Queue& queue) const {
  if (!group_name_) {
    return 0;
  }
  const auto& counts = queues_.group_reserved_counts_;
  const auto count = counts.find(std::tuple(&queue, std::string_view(*group_name_)));
  return count == counts.end() ? 0 : count->second;
}

void KeyWaitQueues::signal_slot(Slot slot) {
  if (!queues_.empty()) {
    signaled_slots_.set(slot.value);
    has_signals_ = has_slot_signals_ = true;
  }
}

void KeyWaitQueues::signal_all_keys() {
  if (!queues_.empty()) {
    signaled_slots_.set();
    has_signals_ = has_slot_signals_ = true;
  }
}

void KeyWaitQueues::truncate_signals(size_t count) {
  for (; signaled_queues_.size() > count; signaled_queues_.pop_back()) {
    clear_signal(*signaled_queues_.back());
  }
}

void KeyWaitQueues::rehash_keys() {
  decltype(queues_) old_queues = std::exchange(queues_, {});
  for (const QueueOwner& owner : old_queues) {
    std::unique_ptr<Queue> queue = std::move(owner.queue);
    queue->key = hasher_.make_key(queue->name);
    queues_.insert(QueueOwner{std::move(queue)});
  }
}

void KeyWaitQueues::find_and_signal_queue(const SlotKey& key) {
  if (const auto owner = queues_.find(key); owner != queues_.end()) {
    signal_queue(*owner->queue);
  }
}

void KeyWaitQueues::signal_queue(Queue& queue) {
  if (!std::exchange(queue.is_signaled, true)) {
    signaled_queues_.push_back(&queue);
    has_signals_ = true;
  }
}

void KeyWaitQueues::expand_slot_signals() {
  if (!std::exchange(has_slot_signals_, false)) {
    return;
  }
  for (const QueueOwner& owner : queues_) {
    if (signaled_slots_.test(owner.queue->key.get_slot().value)) {
      signal_queue(*owner.queue);
    }
  }
  signaled_slots_.reset();
}

void KeyWaitQueues::clear_signal(Queue& queue) {
  queue.is_signaled = false;
  erase_if_unused(queue);
}

void KeyWaitQueues::erase_if_unused(Queue& queue) {
  if (queue.position_count == 0 && !queue.is_signaled) {
    queues_.erase(queues_.find(queue.key));
  }
}

}  // namespace slotkv
