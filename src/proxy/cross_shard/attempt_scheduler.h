#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "proxy/cross_shard/transaction_plan.h"
#include "proxy/routing_table.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

class RequestPipeline;

// Limits the parts that all clients of a proxy have running on each shard. Without that, a burst
// would wait on the nodes until its prepares time out, and would use up the circuits of a link.
// Further attempts wait in the proxy, where their pipelines take turns. Reads have their own limit
// and queue, because writes can wait on a shard that still serves reads.
class AttemptScheduler {
 public:
  static constexpr size_t kMaxPartCount = 2048;  // Of the reads, and of the writes, on one shard.

  using QueueIndex = uint32_t;

  // The state of one request.
  class Ticket : public AutoUnlinkHook {
   public:
    Ticket(AttemptScheduler& scheduler, RequestPipeline& pipeline, bool may_write)
        : scheduler_(scheduler), pipeline_(pipeline), may_write_(may_write) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { release_parts(); }

    // Counts a running part on the shard at `shard_index` until release_parts.
    void charge_part(ShardIndex shard_index);
    void release_parts();

   private:
    friend AttemptScheduler;

    QueueIndex get_queue_index(ShardIndex shard_index) const {
      return kQueuesPerShard * shard_index + (may_write_ ? 1 : 0);
    }

    AttemptScheduler& scheduler_;
    RequestPipeline& pipeline_;
    const bool may_write_;
    boost::container::small_vector<QueueIndex, 4> charged_queue_indexes_;
    // The queues that it has passed since its last attempt.
    boost::container::small_vector<QueueIndex, 2> passed_queue_indexes_;
  };

  explicit AttemptScheduler(const RoutingTable& routes) : routes_(routes) {}

  // Returns whether an attempt of `plan` may start. Otherwise it queues `ticket`, at the front if
  // `is_urgent`, and its pipeline advances when its turn comes.
  bool admit_attempt(const TransactionPlan& plan, Ticket& ticket, bool is_urgent);
  bool has_due_turn() const;
  void run_turns();

 private:
  static constexpr QueueIndex kQueuesPerShard = 2;

  struct ShardQueue {
    size_t part_count = 0;
    AutoUnlinkList<Ticket> tickets;
    bool is_listed = false;  // In `waiting_queue_indexes_`.
  };
  // One pipeline's turn on one shard.
  struct Turn {
    const RequestPipeline* pipeline = nullptr;
    QueueIndex queue_index = 0;
    size_t remaining_attempt_count = 0;
  };

  ShardQueue& get_queue(QueueIndex queue_index);
  bool has_due_turn(QueueIndex queue_index) const;

  const RoutingTable& routes_;
  std::deque<ShardQueue> queues_;                 // By QueueIndex.
  std::deque<QueueIndex> waiting_queue_indexes_;  // They take turns too.
  Turn turn_;
};

}  // namespace slotkv
