#include "proxy/cross_shard/attempt_scheduler.h"

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

// A turn visits all requests of its pipeline, so it starts several.
constexpr size_t kAttemptsPerTurn = 32;

}  // namespace

void AttemptScheduler::Ticket::charge_part(ShardIndex shard_index) {
  const QueueIndex queue_index = get_queue_index(shard_index);
  ++scheduler_.get_queue(queue_index).part_count;
  charged_queue_indexes_.push_back(queue_index);
}

void AttemptScheduler::Ticket::release_parts() {
  for (const QueueIndex queue_index : charged_queue_indexes_) {
    --scheduler_.queues_[queue_index].part_count;
  }
  charged_queue_indexes_.clear();
}

AttemptScheduler::ShardQueue& AttemptScheduler::get_queue(QueueIndex queue_index) {
  if (queue_index >= queues_.size()) [[unlikely]] {
    queues_.resize(queue_index + 1);
  }
  return queues_[queue_index];
}

bool AttemptScheduler::admit_attempt(const TransactionPlan& plan, Ticket& ticket, bool is_urgent) {
  const bool has_turn = turn_.pipeline == &ticket.pipeline_ && turn_.remaining_attempt_count > 0;
  if (ticket.is_linked() && !has_turn) {
    return false;
  }
  for (const TransactionPlan::Part& part : plan.get_parts()) {
    const QueueIndex queue_index = ticket.get_queue_index(part.shard_index);
    ShardQueue& queue = get_queue(queue_index);
    if ((queue.part_count < kMaxPartCount && (has_turn || queue.tickets.empty())) ||
        (has_turn && turn_.queue_index == queue_index) ||
        std::ranges::count(ticket.passed_queue_indexes_, queue_index) > 0) [[likely]] {
      continue;
    }
    if (!ticket.is_linked()) {
      queue.tickets.insert(is_urgent ? queue.tickets.begin() : queue.tickets.end(), ticket);
      if (!std::exchange(queue.is_listed, true)) {
        waiting_queue_indexes_.push_back(queue_index);
      }
    }
    return false;
  }
  turn_.remaining_attempt_count -= has_turn ? 1 : 0;
  ticket.unlink();
  ticket.passed_queue_indexes_.clear();
  return true;
}

// The requests for an unusable shard must start their retry timeouts.
bool AttemptScheduler::has_due_turn(QueueIndex queue_index) const {
  const ShardQueue& queue = queues_[queue_index];
  return !queue.tickets.empty() &&
         (queue.part_count < kMaxPartCount ||
          !routes_.get_shard_at(queue_index / kQueuesPerShard).is_usable());
}

bool AttemptScheduler::has_due_turn() const {
  return std::ranges::any_of(waiting_queue_indexes_,
                             [this](QueueIndex queue_index) { return has_due_turn(queue_index); });
}

void AttemptScheduler::run_turns() {
  for (size_t skipped_count = 0; skipped_count < waiting_queue_indexes_.size();) {
    const QueueIndex queue_index = waiting_queue_indexes_.front();
    waiting_queue_indexes_.pop_front();
    ShardQueue& queue = queues_[queue_index];
    if (queue.tickets.empty()) {
      queue.is_listed = false;
      continue;
    }
    waiting_queue_indexes_.push_back(queue_index);
    if (!has_due_turn(queue_index)) {
      ++skipped_count;
      continue;
    }
    skipped_count = 0;
    Ticket& ticket = queue.tickets.front();
    ticket.unlink();
    ticket.passed_queue_indexes_.push_back(queue_index);
    turn_ = {&ticket.pipeline_, queue_index, kAttemptsPerTurn};
    ticket.pipeline_.run_deferred_advance();
    turn_ = {};
  }
}

}  // namespace slotkv
